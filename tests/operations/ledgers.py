import contextlib

from msgspec.structs import replace

from meshwell.core import LedgerRecord, decode_ledger_record
from meshwell.privacy import calibrate_noise_multiplier
from meshwell.storage import BatchLog, Ledger, LocalFileSystem, read_ledger
from meshwell.storage.records import encode_record

FILE_SYSTEM = LocalFileSystem()
NOISE_MULTIPLIER = calibrate_noise_multiplier(4, 1e-9)


def create_records(record_count, first_index=0, **changes):
    """Return the records of a learner whose spend converges to its cap of epsilon 4."""
    records = [
        LedgerRecord(
            reserved_round=50 + 10 * index,
            mu_squared=(1 - 0.9 ** (index + 1)) / NOISE_MULTIPLIER**2,
            last_release_round=10 * index if index else None,
            wall_s=1_900_000_000 + 2 * index,
            epsilon_cap=4.0,
            delta=1e-9,
            noise_multiplier=NOISE_MULTIPLIER,
        )
        for index in range(first_index, first_index + record_count)
    ]
    return [replace(record, **changes) for record in records]


def append_records(directory, records):
    FILE_SYSTEM.create_directory(directory)
    with contextlib.closing(Ledger(FILE_SYSTEM, directory)) as ledger:
        for record in records:
            ledger.append(encode_record(record))


def read_records(directory):
    return [decode_ledger_record(data) for data in read_ledger(FILE_SYSTEM, directory)]


def append_batches(directory, batches):
    """Return all batches in the log."""
    with contextlib.closing(BatchLog(FILE_SYSTEM, directory)) as batch_log:
        existing_batches = list(batch_log.recover_records()[1])
        if batches:
            batch_log.append(batches)
    return existing_batches + batches


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)

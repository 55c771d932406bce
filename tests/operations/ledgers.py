import contextlib

from msgspec.structs import replace

from meshwell.config import load_member_alliance, load_member_config
from meshwell.core import LearnerSettings, LedgerRecord, decode_ledger_record
from meshwell.core.records import Checkpoint
from meshwell.core.recovery import get_identity
from meshwell.privacy import calibrate_noise_multiplier
from meshwell.storage import BatchLog, Ledger, LocalFileSystem, read_ledger
from meshwell.storage.ledger_merge import unwrap_record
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
    return [
        decode_ledger_record(unwrap_record(data)) for data in read_ledger(FILE_SYSTEM, directory)
    ]


def append_batches(directory, batches):
    """Return all batches in the log."""
    with contextlib.closing(BatchLog(FILE_SYSTEM, directory)) as batch_log:
        existing_batches = list(batch_log.recover_records()[1])
        if batches:
            batch_log.append(batches)
    return existing_batches + batches


def store_identity(config_path):
    """Write the checkpoint that a learner writes at its first start."""
    config = load_member_config(config_path)
    identity = get_identity(LearnerSettings.from_config(config), load_member_alliance(config))
    with contextlib.closing(BatchLog(FILE_SYSTEM, config.data_directory)) as batch_log:
        list(batch_log.recover_records()[1])
        batch_log.write_checkpoint(encode_record(Checkpoint(identity)))


def read_tree(directory):
    """Return the mode and content of everything under `directory`."""
    paths = directory.rglob("*")
    return {path: (path.stat().st_mode, path.is_file() and path.read_bytes()) for path in paths}


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)

"""Erases cards and transactions from a stopped learner's data directory.

One rename commits the erasure. Opening the directory afterwards, here or at the learner's next
start, replaces the old checkpoint and removes the old segments.
"""

import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from meshwell.config import ConfigWatcher, MemberConfig
from meshwell.core import Learner, LearnerStore, WriteQueue
from meshwell.core.erasure import Eraser, Erasure
from meshwell.core.records import BacklogRecord, BatchRecord, encode_log_record
from meshwell.errors import MeshwellError
from meshwell.features import FeatureSpec
from meshwell.features.spelling import DecimalMark
from meshwell.features.transactions import IdRule, compute_earlier_id_hash
from meshwell.local_features.rows import compute_keyed_hashes
from meshwell.node.daemon import recover_learner
from meshwell.node.model_history import DamagedHistoryError, ModelHistory, remove_orphaned_files
from meshwell.node.served_models import HISTORY_FILE_NAME
from meshwell.operations.data_checks import FILE_SYSTEM, check_owner, check_user
from meshwell.paths import is_present
from meshwell.storage import BATCH_LOG_FORMAT, FileSystem, StorageError
from meshwell.storage.batch_log import read_checkpoint, replace_batch_log
from meshwell.storage.errors import convert_os_errors
from meshwell.storage.file_system import check_unlocked
from meshwell.storage.key_segments import KeyArray
from meshwell.storage.records import RECORD_VERSION, encode_record
from meshwell.storage.staging import RESTORE_PREFIX, remove_orphaned_directories


def forget_rows(
    config_path: Path,
    transaction_ids: Sequence[str],
    card_ids: Sequence[str],
    on_warning: Callable[[str], object],
) -> Erasure:
    watcher = ConfigWatcher(config_path)
    config, directory = watcher.config, watcher.config.data_directory
    hashes = _hash_ids("transaction", transaction_ids)  # first, because it validates them
    earlier_hashes = [item.value for item in map(compute_earlier_id_hash, transaction_ids) if item]
    id_hashes = np.array(hashes + earlier_hashes, np.uint64)
    card_hashes = _hash_cards(config, card_ids)
    if not is_present(directory / BATCH_LOG_FORMAT.file_name):
        raise MeshwellError(f"{directory} has no {BATCH_LOG_FORMAT.file_name}")
    check_user(config_path, directory)
    check_unlocked(FILE_SYSTEM, directory)
    check_owner(config, directory)
    erasure = erase_stored_rows(
        FILE_SYSTEM,
        directory,
        watcher.alliance.features,
        id_hashes,
        card_hashes,
        lambda store: recover_learner(config_path, watcher, store, Learner),
        on_warning,
    )
    remove_orphaned_directories(directory, RESTORE_PREFIX)
    for path in *sorted(directory.glob("replaced-*")), *directory.glob(f"{RESTORE_PREFIX}*"):
        on_warning(f"{path} may still have these rows; delete it")
    return erasure


def erase_stored_rows(
    file_system: FileSystem,
    directory: Path,
    spec: FeatureSpec,
    id_hashes: KeyArray,
    card_hashes: KeyArray,
    create_learner: Callable[[LearnerStore], Learner],
    on_warning: Callable[[str], object] = lambda message: None,
) -> Erasure:
    """A learner first moves any logged batches into a checkpoint. It runs no round."""
    arguments = file_system, directory, spec, id_hashes, card_hashes, on_warning
    while not (erasure := _commit_erasure(*arguments)):
        with closing(LearnerStore(file_system, directory)) as store:
            if write := create_learner(store).take_write(WriteQueue.BATCH_LOG):
                store.execute_write(write)
    with closing(LearnerStore(file_system, directory)) as store:
        store.recover_state()
        file_system.sync_directory(directory)
    return erasure


def _commit_erasure(
    file_system: FileSystem,
    directory: Path,
    spec: FeatureSpec,
    id_hashes: KeyArray,
    card_hashes: KeyArray,
    on_warning: Callable[[str], object],
) -> Erasure | None:
    """Return None unless a checkpoint of the current format has all rows.

    Damage is reported before the commit, which removes the damaged files.
    """

    def raise_error(error: StorageError) -> None:
        raise error  # An unreadable block may have a row to erase, or rows to keep.

    with closing(LearnerStore(file_system, directory)) as store:
        if (read_checkpoint(file_system, directory) or b"\0")[0] < RECORD_VERSION:
            return None
        _, checkpoint, log_records, segments = store.recover_state(
            lambda path: on_warning(f"{path} is damaged; check the disk"), raise_error
        )
        records = list(log_records)
        if checkpoint is None or any(isinstance(record, BatchRecord) for record in records):
            return None
        field_count = spec.list_hashes()[checkpoint.identity.feature_spec_hash]
        eraser = Eraser(
            segments, field_count, checkpoint.join.store.generate_segment_ids(time.time())
        )
        erasure = eraser.erase_rows(checkpoint, id_hashes, card_hashes)
        data, scheduler = encode_record(erasure.checkpoint), erasure.checkpoint.scheduler
        for index, record in enumerate(records):
            if isinstance(record, BacklogRecord):
                counts = dict(Counter(record.deferred_counts) + erasure.lost_waiting_counts)
                counts = scheduler.deferred_counts if scheduler.backlog else counts
                records[index] = replace(record, deferred_counts=counts)
        _report_lost_rows(erasure, on_warning)
        # After the commit, a repeated command would not find the rows' features.
        with convert_os_errors("remove the logs of", path := directory / HISTORY_FILE_NAME):
            remove_orphaned_files(path)
        if file_system.has_file(path):
            erasure = _erase_model_history(path, spec, erasure, on_warning)
            file_system.sync_directory(directory)
        replace_batch_log(file_system, directory, data, map(encode_log_record, records))
        return erasure


def _erase_model_history(
    path: Path, spec: FeatureSpec, erasure: Erasure, on_warning: Callable[[str], object]
) -> Erasure:
    """A damaged history does not prevent the erasure from the other stores.

    SQLite also takes a failed read for damage. A repeated command would then succeed without the
    rows' features, so a marker file keeps the failure until the operator deletes the history.
    """
    marker_path = path.with_name(f"{path.name}.damaged")
    try:
        with closing(ModelHistory(path, 0)) as history:
            if count := history.erase_rows(erasure.parameter_indexes, spec.field_sizes):
                on_warning(f"{count} entries of {path} are deleted, with their scores' parameters")
    except DamagedHistoryError as error:
        on_warning(str(error))
        marker_path.touch(0o600)
    return erasure._replace(is_model_history_damaged=is_present(marker_path))


def _report_lost_rows(erasure: Erasure, on_warning: Callable[[str], object]) -> None:
    if count := erasure.lost_transaction_count:
        on_warning(
            f"up to {count} stored transactions were lost to damage; resend them, with a "
            "producer id that starts with resend-"
        )
    if count := erasure.lost_history_row_count:
        on_warning(f"up to {count} rows of the card history were lost to damage")
    if count := erasure.lost_waiting_counts.total():
        on_warning(f"{count} waiting rows were lost to damage, and are not shared")


def _hash_ids(kind: str, ids: Sequence[str]) -> list[int]:
    rule, hashes = IdRule(kind, is_required=True), []
    for number, text in enumerate(ids, 1):
        try:
            hashes.append(rule.compute_code(rule.parse_value(text, DecimalMark.ASSUMED_POINT)))
        except ValueError as error:
            raise MeshwellError(f"{kind} id number {number}: {error}") from None
    return hashes


def _hash_cards(config: MemberConfig, card_ids: Sequence[str]) -> KeyArray:
    codes = np.array(_hash_ids("card", card_ids), np.uint64)
    if not card_ids:
        return codes
    if config.local_features is None:
        raise MeshwellError(
            "without [local_features] in the member file, no stored row can be found by its card; "
            "pass the ids of the card's transactions"
        )
    return compute_keyed_hashes(codes, bytes.fromhex(config.local_features.card_key))

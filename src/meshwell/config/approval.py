"""What approvers run: they sign an update, and a member publishes it."""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from meshwell.config.alliance import Alliance
from meshwell.config.files import lock_file, read_file, read_json_file, write_json_file
from meshwell.config.key_loading import load_private_key
from meshwell.config.update_store import UpdateStore
from meshwell.config.updates import (
    SignedUpdate,
    apply_update,
    create_update,
    decode_update,
    get_approvers,
    verify_approvals,
)
from meshwell.config.validation import ConfigError, prefix_errors
from meshwell.config.watcher import ConfigWatcher
from meshwell.paths import is_present

RECORD_FORMAT = "meshwell-last-approval/1"


class _LastApproval(msgspec.Struct, frozen=True):
    version: int
    fingerprint: str


def sign_update(bases: Sequence[Alliance], proposed: Alliance, key_path: Path) -> SignedUpdate:
    """Sign, unless that could split the members between `proposed` and a version signed before."""
    private_key, update = load_private_key(key_path), create_update(bases, proposed)
    public_key = private_key.public_key().public_bytes_raw().hex()
    key_sets = [get_approvers(alliance).keys.values() for alliance in (*bases, proposed)]
    if not any(public_key in keys for keys in key_sets):
        raise ConfigError(f"{key_path}: not the key of an approver")
    if proposed.version <= max(base.version for base in bases):
        raise ConfigError(f"version {proposed.version} is not newer than each CURRENT")
    signatures = {public_key: private_key.sign(update.encode_message(proposed.alliance_id))}
    (update := msgspec.structs.replace(update, signatures=signatures)).encode_line()
    record_path = key_path.with_name(f"{key_path.name}.{_encode_id(proposed)}.json")
    with lock_file(key_path):
        if is_present(record_path):
            last = read_json_file(record_path, _LastApproval, RECORD_FORMAT)
            is_superseded = last.version < min(base.version for base in bases) or (
                last.version < proposed.version
                and last.fingerprint in [base.compute_fingerprint() for base in bases]
            )
            if last.fingerprint != update.fingerprint and not is_superseded:
                raise ConfigError(
                    f"this key has signed version {last.version} with the fingerprint "
                    f"{last.fingerprint}; build on that file, and list it as a CURRENT"
                )
        approval = _LastApproval(update.version, update.fingerprint)
        write_json_file(record_path, approval, RECORD_FORMAT)
    return update


def _encode_id(alliance: Alliance) -> str:
    return "".join(character for character in alliance.alliance_id if character.isalnum())


def publish_update(config_path: Path, update_paths: Sequence[Path]) -> SignedUpdate:
    """Merge the signatures of `update_paths`, verify them, and leave the update for the learner."""
    updates: list[SignedUpdate] = []
    signatures: dict[str, bytes] = {}
    for path in update_paths:
        content = read_file(path)
        with prefix_errors(path):
            update = decode_update(content)
        signatures |= update.signatures
        updates.append(msgspec.structs.replace(update, signatures={}))
        if updates[-1] != updates[0]:
            raise ConfigError(f"{path} and {update_paths[0]} have different changes")
    update = msgspec.structs.replace(update, signatures=signatures)
    watcher = ConfigWatcher(config_path)
    store = UpdateStore(config_path, watcher.config, watcher.newest_alliance)
    if not is_present(data_directory := watcher.config.data_directory):
        raise ConfigError(f"{data_directory} is missing; start the learner first")
    with lock_file(config_path):
        store.scan_directory()
        newest = store.follow_batch(store.load_batch(store.newest.version))[0][-1]
        if update.fingerprint == newest.compute_fingerprint():  # after `meshwell alliance apply`
            update = msgspec.structs.replace(update, signatures=verify_approvals(newest, update))
        else:
            update = apply_update(newest, update)[1]
        store.save_update(update)
    return update

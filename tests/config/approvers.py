"""Approvers, and members that follow their updates without a learner."""

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from meshwell.config import ConfigWatcher
from meshwell.config.alliance import Approvers
from meshwell.config.update_store import UpdateStore
from meshwell.config.updates import create_update

KEYS = [Ed25519PrivateKey.from_private_bytes(bytes([index]) * 32) for index in range(6)]


def get_public_key(key):
    return key.public_key().public_bytes_raw().hex()


def create_approvers(keys):
    public_keys = {f"approver-{KEYS.index(key)}": get_public_key(key) for key in keys}
    return Approvers(dict(sorted(public_keys.items())), len(keys) // 2 + 1)


def add_signatures(update, alliance_id, keys):
    message = update.encode_message(alliance_id)
    signatures = {get_public_key(key): key.sign(message) for key in keys}
    return msgspec.structs.replace(update, signatures=signatures)


def create_line(bases, proposed, keys=KEYS[:2]):
    """Return a batch with the one update from each of `bases` to `proposed`."""
    return add_signatures(create_update(bases, proposed), proposed.alliance_id, keys).encode_line()


class Follower:
    """Does in one thread what a learner's update thread and reload thread do."""

    def __init__(self, config_path):
        self.watcher = watcher = ConfigWatcher(config_path)
        watcher.config.data_directory.mkdir(exist_ok=True)
        self.store = UpdateStore(config_path, watcher.config, watcher.newest_alliance)
        self.store.scan_directory()

    def receive_batch(self, batch):
        errors = self.store.apply_batch(batch, self.watcher.config, self.watcher.alliance)
        self.reload_files()
        return errors

    def apply_stored_updates(self):
        self.reload_files()
        self.store.newest = max(
            self.watcher.newest_alliance, self.store.newest, key=lambda item: item.version
        )
        self.store.apply_stored_updates(self.watcher.config, self.watcher.alliance)
        self.reload_files()

    def reload_files(self):
        self.watcher.request_reload()
        self.watcher.poll_files()
        self.watcher.save_accepted_copy()

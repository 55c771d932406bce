"""A member's signed updates: one file per version, from which it applies and serves them."""

import contextlib
from pathlib import Path

from meshwell.config.alliance import Alliance
from meshwell.config.checked_alliance import list_signed_copy_paths, save_checked_copy
from meshwell.config.files import PUBLIC_MODE, create_directory, read_file, write_file
from meshwell.config.member import MemberConfig
from meshwell.config.update_policy import find_pending_reason
from meshwell.config.updates import OtherBaseError, SignedUpdate, apply_update, decode_update
from meshwell.config.validation import ConfigError
from meshwell.gossip.update_exchange import MAX_BATCH_BYTES
from meshwell.paths import is_present


class UpdateStore:
    """`newest` is the newest verified version, whether the member's policy applies it or not."""

    def __init__(self, config_path: Path, config: MemberConfig, newest: Alliance) -> None:
        self._config_path, self.newest = config_path, newest
        self.directory = config.data_directory / "alliance-updates"
        self._versions: list[int] = []
        self._other_base_errors: dict[tuple[int, int], str] = {}  # by base version and message

    def scan_directory(self) -> None:
        if not is_present(self.directory):
            create_directory(self.directory)
        names = (path.name.removesuffix(".json") for path in self.directory.iterdir())
        self._versions = sorted(int(name) for name in names if name.isdecimal())

    def save_update(self, update: SignedUpdate) -> None:
        write_file(self.directory / f"{update.version}.json", update.encode_line(), PUBLIC_MODE)
        self._versions = sorted({*self._versions, update.version})

    def load_batch(self, base_version: int) -> bytes:
        """Return the first updates after `base_version`, one per line."""
        batch = bytearray()
        for version in filter(base_version.__lt__, self._versions):
            line = read_file(self.directory / f"{version}.json")
            if len(batch) + len(line) > MAX_BATCH_BYTES:
                break
            batch += line
        return bytes(batch)

    def follow_batch(self, batch: bytes) -> tuple[Alliance, list[SignedUpdate], list[str]]:
        """Return the version that `batch` leads to, the updates on the way, and the failures."""
        alliance, updates, errors = self.newest, [], []
        try:
            for update in map(decode_update, batch.splitlines()):
                if update.version <= alliance.version:
                    continue
                key = alliance.version, hash(update.encode_message(alliance.alliance_id))
                if key in self._other_base_errors:  # A replay must not repeat that work.
                    errors = [self._other_base_errors[key]]
                    continue
                try:
                    (alliance, verified_update), errors = apply_update(alliance, update), []
                    updates.append(verified_update)
                except OtherBaseError as error:  # A later update may join the two branches.
                    errors = [self._other_base_errors.setdefault(key, str(error))]
        except ConfigError as error:
            errors.append(str(error))
        return alliance, updates, errors

    def apply_batch(self, batch: bytes, config: MemberConfig, applied: Alliance) -> list[str]:
        """Advance `newest` durably, and return the failures. Raises if no copy is written."""
        alliance, updates, errors = self.follow_batch(batch)
        with contextlib.suppress(ConfigError):  # Only other members need these files.
            for update in updates:
                self.save_update(update)
        if updates:
            is_pending = find_pending_reason(config, applied, alliance) is not None
            for path in list_signed_copy_paths(self._config_path, config, is_pending):
                try:
                    save_checked_copy(alliance, path)
                    self.newest = alliance  # One full disk must not fail a revocation.
                except ConfigError as error:
                    errors.append(str(error))
            if self.newest is not alliance:
                raise ConfigError(errors[-1])
        return errors

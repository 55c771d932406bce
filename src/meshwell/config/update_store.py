"""A member's signed updates: one file per version, from which it applies and serves them.

Each is kept in the data directory and beside the start marker, as either can be lost.
"""

import contextlib
import hashlib
from collections.abc import Sequence
from pathlib import Path

import msgspec

from meshwell.config.alliance import Alliance
from meshwell.config.checked_alliance import list_signed_copy_paths, save_checked_copy
from meshwell.config.files import PUBLIC_MODE, create_directory, read_file, write_file
from meshwell.config.marker_location import get_start_marker_path
from meshwell.config.member import MemberConfig
from meshwell.config.update_policy import find_pending_reason
from meshwell.config.updates import (
    OtherBaseError,
    SignedUpdate,
    apply_update,
    decode_update,
    verify_approvals,
)
from meshwell.config.validation import ConfigError
from meshwell.gossip.update_exchange import MAX_BATCH_BYTES, MAX_VERSION
from meshwell.paths import is_directory, is_present


def get_update_prefix(marker_path: Path, alliance: Alliance) -> Path:
    """An update's path is this one, its version and `.json`. It can outlive the membership."""
    digest = hashlib.sha256(alliance.alliance_id.encode()).hexdigest()[:16]
    return marker_path.with_name(f"{marker_path.name}.update-{digest}-")


class UpdateStore:
    """`newest` is the newest verified version, whether the member's policy applies it or not."""

    def __init__(self, config_path: Path, config: MemberConfig, newest: Alliance) -> None:
        self._config_path, self.newest = config_path, newest
        self.directory = config.data_directory / "alliance-updates"
        marker_paths = (get_start_marker_path(config_path, item) for item in (config, None))
        # Directories and prefixes of file names. The last one, which a backup has, is only read.
        self._locations = [(self.directory, "")]
        self._locations += [(x.parent, get_update_prefix(x, newest).name) for x in marker_paths]
        self._paths: dict[int, list[Path]] = {}  # by version
        self.copy_count = 0  # of the versions that this object has saved for the watcher
        self._signed_version = 0  # the last of them that is not pending
        self._other_base_errors: dict[tuple[int, int], str] = {}  # by base version and message

    def scan_directory(self) -> None:
        if not is_present(self.directory):
            create_directory(self.directory)
        self._paths = self.find_update_paths()

    def find_update_paths(self) -> dict[int, list[Path]]:
        """Return the copies of each stored update, by version."""
        paths: dict[int, list[Path]] = {}
        for directory, prefix in dict.fromkeys(self._locations):
            for path in directory.iterdir() if is_directory(directory) else ():
                number = path.name.removeprefix(prefix).removesuffix(".json")
                if number.isdecimal() and path.name == f"{prefix}{number}.json":
                    paths.setdefault(int(number), []).append(path)
        return paths

    def find_missing_versions(self) -> range:
        """Return the last run of versions up to `newest` whose updates are not stored."""
        last = self.newest.version
        while last in self._paths:
            last -= 1
        return range(max(filter(last.__gt__, self._paths), default=1) + 1, last + 1)

    def save_update(self, update: SignedUpdate) -> None:
        """Raises unless the copy in the data directory, which a learner polls, was written."""
        paths = [x / f"{prefix}{update.version}.json" for x, prefix in self._locations[:2]]
        with contextlib.suppress(ConfigError):
            write_file(paths[1], update.encode_line(), PUBLIC_MODE)
            self._paths[update.version] = paths[1:]
        write_file(paths[0], update.encode_line(), PUBLIC_MODE)
        self._paths[update.version] = paths

    def load_batch(self, base_version: int, last_version: int = MAX_VERSION) -> bytes:
        """Return the first updates after `base_version`, one per line."""
        batch = bytearray()
        for version in sorted(x for x in self._paths if base_version < x <= last_version):
            if len(batch) + len(line := self.load_update(self._paths[version])) > MAX_BATCH_BYTES:
                break
            batch += line
        return bytes(batch)

    @staticmethod
    def load_update(paths: Sequence[Path]) -> bytes:
        """Return the first intact copy, or else nothing."""
        for path in paths:
            with contextlib.suppress(ConfigError):
                return decode_update(read_file(path)).encode_line()
        return b""

    def follow_batch(
        self, batch: bytes, base: Alliance | None = None
    ) -> tuple[list[Alliance], list[SignedUpdate], list[str]]:
        """Return `base` and the versions that follow it, the updates to store, and the failures."""
        versions, updates, errors = [base or self.newest], [], []
        known_versions = set(self._paths)
        try:
            for update in map(decode_update, batch.splitlines()):
                alliance = versions[-1]
                if update.version <= alliance.version:
                    if update.version not in known_versions:  # Another member may still need it.
                        known_versions.add(update.version)
                        with contextlib.suppress(ConfigError):  # Earlier approvers signed it.
                            signatures = verify_approvals(alliance, update)
                            updates.append(msgspec.structs.replace(update, signatures=signatures))
                    continue
                key = alliance.version, hash(update.encode_message(alliance.alliance_id))
                if key in self._other_base_errors:  # A replay must not repeat that work.
                    errors = [self._other_base_errors[key]]
                    continue
                try:
                    (alliance, verified_update), errors = apply_update(alliance, update), []
                    versions.append(alliance)
                    known_versions.add(update.version)
                    updates.append(verified_update)
                except OtherBaseError as error:  # A later update may join the two branches.
                    errors = [self._other_base_errors.setdefault(key, str(error))]
        except ConfigError as error:
            errors.append(str(error))
        return versions, updates, errors

    def apply_batch(self, batch: bytes, config: MemberConfig, applied: Alliance) -> list[str]:
        """Advance `newest` durably, and return the failures. Raises if no copy is written."""
        versions, updates, errors = self.follow_batch(batch)
        for update in updates:
            with contextlib.suppress(ConfigError):  # Only other members need these files.
                self.save_update(update)
        return errors + self._save_versions(versions[1:], config, applied)

    def apply_stored_updates(self, config: MemberConfig, applied: Alliance) -> list[str]:
        """They start at `applied`, because an `apply` or a new policy can end a version's wait."""
        errors: list[str] = []
        for base in applied, None:  # `applied` may lack an update that led to `newest`.
            base, version = base or self.newest, 0
            while version < (version := base.version):
                versions, _, errors = self.follow_batch(self.load_batch(version), base)
                errors += self._save_versions(versions[1:], config, applied)
                base = versions[-1]
        return errors

    def _save_versions(
        self, versions: Sequence[Alliance], config: MemberConfig, applied: Alliance
    ) -> list[str]:
        """Save the last of `versions` that applies automatically, and the last if it does not."""
        errors = []
        for alliance in reversed(versions):
            if alliance.version <= self._signed_version:
                break
            if find_pending_reason(config, applied, alliance) is None:
                errors += self._save_copies(alliance, config, is_pending=False)
                self._signed_version = alliance.version
        if versions and versions[-1].version > self.newest.version:
            errors += self._save_copies(versions[-1], config, is_pending=True)
        return errors

    def _save_copies(self, alliance: Alliance, config: MemberConfig, is_pending: bool) -> list[str]:
        errors, paths = [], list_signed_copy_paths(self._config_path, config, is_pending)
        for path in paths:
            try:
                save_checked_copy(alliance, path)
            except ConfigError as error:  # One full disk must not fail a revocation.
                errors.append(str(error))
        if len(errors) == len(paths):
            raise ConfigError(errors[-1])
        self.copy_count += 1
        self.newest = max(self.newest, alliance, key=lambda item: item.version)
        return errors

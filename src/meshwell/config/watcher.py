"""Reloads a running learner's member file and alliance file."""

from pathlib import Path

import msgspec

from meshwell.config.alliance import Alliance
from meshwell.config.files import FileStamp, UnreadableFileError, read_file_stamp
from meshwell.config.member import MemberConfig, load_member_alliance, load_member_config
from meshwell.config.succession import check_succession
from meshwell.config.tls import PeerTls, get_own_entry
from meshwell.config.validation import ConfigError, create_setting_error

RESTART_ONLY_KEYS = (
    "member_id",
    "data_directory",
    "peer_listen_address",
    "api_listen_address",
    "api_certificate_path",
    "api_key_path",
    "is_test_member",
)


class ConfigWatcher:
    """`config`, `alliance` and `tls` hold the newest valid values.

    `is_current` is False while the files may contain a restriction that these values lack: a file
    is unreadable, or the member file is invalid. Every poll then reads the files again.
    """

    def __init__(self, config_path: Path) -> None:
        self._config_path = config_path
        self._stamps: dict[Path, FileStamp] = {}
        self._errors: list[str] = []  # of the last reload
        self._unreported_errors: list[str] = []
        self.is_current = True
        self.config = self._load_config()
        self.alliance = load_member_alliance(self.config)
        self.tls = PeerTls(self.config, self.alliance)

    @property
    def error(self) -> str | None:
        """Why the files' present content is not fully applied."""
        return "; ".join(self._errors) or None

    def poll(self) -> bool:
        """Return whether new values were loaded. Raises ConfigError once per failure.

        The valid part of a change is loaded first, so that a refused alliance file cannot delay
        a lower cap or a block. The next call then raises the error.
        """
        is_modified = any(read_file_stamp(path) != stamp for path, stamp in self._stamps.items())
        if is_modified or not self.is_current:
            previous_values, was_current = (self.config, self.alliance), self.is_current
            errors: list[str] = []
            self.is_current = self._reload_files(errors)
            if is_modified or errors != self._errors:
                self._errors, self._unreported_errors = errors, errors.copy()
            has_recovered = self.is_current and not was_current
            if has_recovered or (self.config, self.alliance) != previous_values:
                return True
        if self._unreported_errors:
            raise ConfigError(self._unreported_errors.pop(0))
        return False

    def _reload_files(self, errors: list[str]) -> bool:
        """Append each failure to `errors`, and return whether the values are current."""
        try:
            self.config = self._keep_restart_only_values(self._load_config(), errors)
            try:
                alliance = self._load_successor(self.config)
            except UnreadableFileError:
                raise
            except ConfigError as error:
                errors.append(str(error))
                alliance = self.alliance
            self.tls, self.alliance = PeerTls(self.config, alliance), alliance
        except (ConfigError, OSError) as error:
            errors.append(str(error))
            return False
        return True

    def _keep_restart_only_values(self, config: MemberConfig, errors: list[str]) -> MemberConfig:
        current_values = {key: getattr(self.config, key) for key in RESTART_ONLY_KEYS}
        for key, current_value in current_values.items():
            if getattr(config, key) != current_value:
                error = create_setting_error(key, getattr(config, key), "applies after a restart")
                errors.append(f"{self._config_path}: {error}")
        return msgspec.structs.replace(config, **current_values)

    def _load_successor(self, config: MemberConfig) -> Alliance:
        alliance = load_member_alliance(config)
        try:
            check_succession(self.alliance, alliance)
        except ConfigError as error:
            raise ConfigError(f"{config.alliance_path}: {error}") from None
        get_own_entry(config, alliance)
        return alliance

    def _load_config(self) -> MemberConfig:
        # Each stamp precedes the read of its file, so a concurrent change causes another reload.
        self._stamps = {self._config_path: read_file_stamp(self._config_path)}
        config = load_member_config(self._config_path)
        for path in (config.alliance_path, config.key_path, config.certificate_path):
            self._stamps[path] = read_file_stamp(path)
        return config

"""Reloads a running learner's member file and alliance file."""

from pathlib import Path

import msgspec

from meshwell.config.alliance import Alliance
from meshwell.config.files import FileStamp, read_file_stamp
from meshwell.config.member import MemberConfig, load_member_alliance, load_member_config
from meshwell.config.succession import check_succession
from meshwell.config.tls import PeerTls
from meshwell.config.validation import ConfigError, create_setting_error

RESTART_ONLY_KEYS = (
    "member_id",
    "data_directory",
    "evidence_key_path",
    "peer_listen_address",
    "api_listen_address",
    "api_certificate_path",
    "api_key_path",
    "is_test_member",
)


class ConfigWatcher:
    """`config`, `alliance` and `tls` always hold the newest valid combination."""

    def __init__(self, config_path: Path) -> None:
        self._config_path = config_path
        self._stamps: dict[Path, FileStamp] = {}
        self._pending_errors: list[ConfigError] = []
        self.config = self._load_config()
        self.alliance = load_member_alliance(self.config)
        self.tls = PeerTls(self.config, self.alliance)

    def poll(self) -> bool:
        """Return whether new values were loaded. Raises ConfigError once per refused change.

        The valid part of a change is loaded first, so that a refused alliance file cannot delay
        a lower cap or a block. The next call then raises the error.
        """
        if self._pending_errors:
            raise self._pending_errors.pop(0)
        if all(read_file_stamp(path) == stamp for path, stamp in self._stamps.items()):
            return False
        config = self._keep_restart_only_values(self._load_config())
        try:
            alliance = self._load_successor(config)
            tls = PeerTls(config, alliance)
        except ConfigError as error:
            self._pending_errors.append(error)
            alliance = self.alliance
            config = msgspec.structs.replace(
                config, key_path=self.config.key_path, certificate_path=self.config.certificate_path
            )
            tls = PeerTls(config, alliance)
        if (config, alliance) == (self.config, self.alliance):
            if self._pending_errors:
                raise self._pending_errors.pop(0)
            return False
        self.config, self.alliance, self.tls = config, alliance, tls
        return True

    def _keep_restart_only_values(self, config: MemberConfig) -> MemberConfig:
        current_values = {key: getattr(self.config, key) for key in RESTART_ONLY_KEYS}
        for key, current_value in current_values.items():
            if getattr(config, key) != current_value:
                error = create_setting_error(key, getattr(config, key), "applies after a restart")
                self._pending_errors.append(ConfigError(f"{self._config_path}: {error}"))
        return msgspec.structs.replace(config, **current_values)

    def _load_successor(self, config: MemberConfig) -> Alliance:
        alliance = load_member_alliance(config)
        try:
            check_succession(self.alliance, alliance)
        except ConfigError as error:
            raise ConfigError(f"{config.alliance_path}: {error}") from None
        return alliance

    def _load_config(self) -> MemberConfig:
        # Each stamp precedes the read of its file, so a concurrent change causes another reload.
        self._stamps = {self._config_path: read_file_stamp(self._config_path)}
        config = load_member_config(self._config_path)
        for path in (config.alliance_path, config.key_path, config.certificate_path):
            self._stamps[path] = read_file_stamp(path)
        return config

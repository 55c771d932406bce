"""Reloads a running learner's member file and alliance file."""

import contextlib
from functools import cached_property
from pathlib import Path

import msgspec

from meshwell.config.alliance import Alliance
from meshwell.config.checked_alliance import (
    check_replacement,
    get_applied_copy_path,
    list_accepted_copy_paths,
    load_checked_copy,
    load_pending_copy,
    save_checked_copy,
    select_applied_alliance,
)
from meshwell.config.files import FileStamp, UnreadableFileError, read_file_stamp
from meshwell.config.member import MemberConfig, load_member_alliance, load_member_config
from meshwell.config.restrictions import (
    Restrictions,
    list_restriction_paths,
    load_restrictions,
    save_restrictions,
)
from meshwell.config.succession import check_succession
from meshwell.config.tls import PeerTls, get_own_entry
from meshwell.config.tokens import Tokens
from meshwell.config.update_policy import find_pending_reason, list_withdrawn_ids
from meshwell.config.validation import ConfigError, create_setting_error, prefix_errors
from meshwell.features import FeatureSpecError
from meshwell.features.local_columns import create_local_rules

RESTART_ONLY_KEYS = (
    "member_id",
    "data_directory",
    "start_marker_path",
    "peer_listen_address",
    "api_listen_address",
    "api_certificate_path",
    "api_key_path",
    "noise_multiplier",
    "is_test_member",
    "has_synthetic_rows",
    "has_late_reports",
    "unused_keys",
    "local_features",
    "dispute_horizon_days",
    "model_history_mb",
)


class ConfigWatcher:
    """`config`, `alliance` and `tls` hold the newest valid values.

    `is_current` is False while the files may contain a restriction that these values lack: a file
    is unreadable, or the member file is invalid. Every poll then reads the files again.
    """

    def __init__(self, config_path: Path) -> None:
        self.config_path = config_path
        self._stamps: dict[str, FileStamp] = {}
        self._errors: list[str] = []  # of the last reload
        self.is_current, self._is_reload_requested = True, False
        self.config = self._load_config()
        self._unsaved_copies: dict[Path, Alliance | Restrictions] = {}
        self._restrictions: Restrictions | None = None  # of `config`, without a version's blocks
        self._lost_columns = frozenset[str]()  # until the next valid reload
        installed = load_member_alliance(self.config)
        self.alliance = self._load_successor(self.config, None, installed)
        self._switch_alliance(self.config, self.alliance, is_current=True)
        self._check_columns(self.config, self.alliance)
        self._start_fields = self.alliance.features.fields

    @cached_property
    def tokens(self) -> Tokens:
        """Read on first use, so that a backup needs no access to them."""
        return self.config.tokens.load_tokens()

    @property
    def error(self) -> str | None:
        """Why the files' present content is not fully applied."""
        return "; ".join(self._errors) or None

    def request_reload(self) -> None:
        """Call on any thread, after writing a signed copy."""
        self._is_reload_requested = True

    def add_lost_columns(self, names: frozenset[str]) -> None:
        """Keep `names` local, as a process did that ran after this member file was saved."""
        if not names <= self._lost_columns:
            self._lost_columns |= names
            self.request_reload()

    def save_accepted_copy(self) -> None:
        """Remember the restrictions, and a roster that was not installed by `apply`.

        After a failure, call again.
        """
        for path, value in list(self._unsaved_copies.items()):
            with contextlib.suppress(ConfigError):
                if isinstance(value, Alliance):
                    save_checked_copy(value, path)
                else:
                    save_restrictions(value, path)
                del self._unsaved_copies[path]

    def poll_files(self) -> list[str]:
        """Reload changed files, and return each failure once.

        The valid part of a change is loaded, so that a refused alliance file cannot delay a lower
        cap or a block.
        """
        if is_modified := self._is_reload_requested:
            self._is_reload_requested = False
        for path, stamp in self._stamps.items():
            is_modified |= read_file_stamp(path) != stamp
        if self.is_current and not is_modified:
            return []
        previous_errors, self._errors = self._errors, []
        self.is_current = self._reload_files()
        self._errors = list(dict.fromkeys(self._errors))
        return self._errors if is_modified or self._errors != previous_errors else []

    def _reload_files(self) -> bool:
        """Append each failure to `_errors`, and return whether the values are current."""
        is_current = True
        try:
            loaded = self._load_config()
            config = self._keep_restart_only_values(loaded)
            try:
                alliance = self._load_successor(config, self.alliance, load_member_alliance(config))
            except ConfigError as error:  # It must not keep a signed revocation from applying.
                self._errors.append(str(error))
                is_current, alliance = not isinstance(error, UnreadableFileError), self.alliance
                with contextlib.suppress(ConfigError):
                    alliance = self._load_successor(config, self.alliance, self.alliance)
            self._check_columns(loaded, alliance)  # It may name a column that `alliance` appends.
            self._switch_alliance(config, alliance, is_current)
            if self.alliance.features.fields != self._start_fields:
                self._errors.append(f"the features of version {alliance.version} need a restart")
        except (ConfigError, OSError) as error:
            self._errors.append(str(error))
            is_current = False
        try:  # Another file's failure must not keep a replaced token valid.
            self.tokens, errors = self.config.tokens.reload_tokens(self.tokens)
        except ConfigError as error:  # of their first use
            errors = [str(error)]
        self._errors += errors
        return is_current and not errors

    def _switch_alliance(self, config: MemberConfig, alliance: Alliance, is_current: bool) -> None:
        """A pending version cannot delay a revocation: its withdrawals apply as blocks."""
        config, restrictions = self._keep_local_columns(config, alliance)
        pending = load_pending_copy(self.config_path, config, alliance)
        if pending and (reason := find_pending_reason(config, alliance, pending)):
            self._errors.append(reason)
            blocked_ids = *config.blocked_members, *list_withdrawn_ids(config, alliance, pending)
            config = msgspec.structs.replace(config, blocked_members=blocked_ids)
        elif pending:  # The policy has changed.
            alliance = pending
            paths = list_accepted_copy_paths(self.config_path, config)
            self._unsaved_copies |= dict.fromkeys(paths, alliance)
        if restrictions != self._restrictions:
            paths = list_restriction_paths(self.config_path, config)
            self._unsaved_copies |= dict.fromkeys(paths, restrictions)
        self._lost_columns = frozenset()
        previous_config, self.config, self._restrictions = self.config, config, restrictions
        if is_current or (config, alliance) != (previous_config, self.alliance):  # not at each poll
            self.tls, self.alliance = PeerTls(config, alliance), alliance
        self.newest_alliance = pending or alliance

    def _keep_local_columns(
        self, config: MemberConfig, alliance: Alliance
    ) -> tuple[MemberConfig, Restrictions]:
        """Only an edit to "shared" ends a decision "local". The file may be new, or an old copy."""
        earlier = self._restrictions or load_restrictions(self.config_path, config)
        names = {*alliance.features.column_names, alliance.features.label_column}
        omitted_names = (earlier.local_columns | self._lost_columns) & names - config.columns.keys()
        shared_names = {name for name, decision in config.columns.items() if decision == "shared"}
        lost_names = (earlier.lost_columns | self._lost_columns) & shared_names
        if omitted_names:
            self._errors.append(
                f"{self.config_path}: [columns] omits {', '.join(sorted(omitted_names))}; each "
                'stays local until you set it to "shared" or "local"'
            )
        if lost_names:
            self._errors.append(
                f"{self.config_path}: [columns] shares {', '.join(sorted(lost_names))}, which this "
                'member had made local before it lost its disk; set each to "local" first'
            )
        columns = config.columns | dict.fromkeys(sorted(omitted_names | lost_names), "local")
        config = msgspec.structs.replace(config, columns=columns)
        restrictions = Restrictions.from_config(config)
        return config, msgspec.structs.replace(restrictions, lost_columns=lost_names)

    def _check_columns(self, config: MemberConfig, alliance: Alliance) -> None:
        if message := config.column_policy.describe_unknown_columns(alliance.features):
            raise ConfigError(f"{self.config_path}: {message}")
        try:
            create_local_rules(alliance.features, config.local_columns)
        except FeatureSpecError as error:
            raise ConfigError(f"{self.config_path}: [local_features]: {error}") from None

    def _keep_restart_only_values(self, config: MemberConfig) -> MemberConfig:
        current_values = {key: getattr(self.config, key) for key in RESTART_ONLY_KEYS}
        for key, current_value in current_values.items():
            if getattr(config, key) != current_value:
                error = create_setting_error(key, getattr(config, key), "applies after a restart")
                self._errors.append(f"{self.config_path}: {error}")
        return msgspec.structs.replace(config, **current_values)

    def _load_successor(
        self, config: MemberConfig, current: Alliance | None, installed: Alliance
    ) -> Alliance:
        """Return `installed`, or a later signed version, if it can replace `current`."""
        checked_copy = load_checked_copy(self.config_path, config, installed.alliance_id)
        alliance = select_applied_alliance(installed, checked_copy)
        known_alliances = filter(None, (checked_copy, current))
        newest = max(known_alliances, key=lambda known: known.version, default=None)
        with prefix_errors(config.alliance_path):
            if current is not None:
                check_succession(current, alliance)
            check_replacement(newest, alliance)
        get_own_entry(config, alliance)
        for path in list_accepted_copy_paths(self.config_path, config):
            self._unsaved_copies[path] = alliance
            if alliance == checked_copy:
                del self._unsaved_copies[path]
        return alliance

    def _load_config(self) -> MemberConfig:
        # Each stamp precedes the read of its file, so a concurrent change causes another reload.
        self._stamps = {str(self.config_path): read_file_stamp(str(self.config_path))}
        config = load_member_config(self.config_path)
        copy_path = get_applied_copy_path(config.alliance_path)
        secret_paths = config.key_path, *config.tokens.list_paths()
        for path in (config.alliance_path, copy_path, config.certificate_path, *secret_paths):
            self._stamps[str(path)] = read_file_stamp(str(path))
        return config

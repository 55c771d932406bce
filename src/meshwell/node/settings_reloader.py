"""Applies an edited member file or alliance file to the running learner."""

import asyncio
import math
import time
from collections.abc import Callable
from typing import NamedTuple

from meshwell.config import Alliance, ConfigWatcher, MemberConfig, PeerTls, Tokens
from meshwell.core import Learner, LearnerSettings
from meshwell.errors import MeshwellError
from meshwell.features import RowEncoder, check_cardholder_columns
from meshwell.node.counters import TransportCounters
from meshwell.node.event_log import EventLog

MAX_SETTINGS_AGE_S = 1.8  # at the start of a round, so that its sends are within the documented 2 s


class _LoadedSettings(NamedTuple):
    config: MemberConfig
    alliance: Alliance
    tls: PeerTls
    is_current: bool
    error: str | None
    tokens: Tokens


class SettingsReloader:
    """The files may hold a lower cap or a block, so nothing is released while they are unread.

    While a read is slow, rounds wait. While it fails, rounds run but the learner is suspended.
    """

    def __init__(
        self,
        watcher: ConfigWatcher,
        learner: Learner,
        apply_roster: Callable[[Alliance, PeerTls], None],
        apply_tokens: Callable[[Tokens], None],
        counters: TransportCounters,
        log: EventLog,
    ) -> None:
        self._watcher, self._learner = watcher, learner
        self._apply_roster, self._apply_tokens = apply_roster, apply_tokens
        self._counters, self._log = counters, log
        self.encoders: list[RowEncoder] = []  # They follow the alliance's optional columns.
        self._loop = asyncio.get_running_loop()
        self._expiry_s = -math.inf  # The files may have changed during the start.
        self._loaded = self._applied = self._get_loaded_settings()
        self.error = watcher.error  # Why the files' present content is not fully applied.
        self._check_features()

    def poll_files(self) -> None:
        """Call off the event loop, because reading a large roster takes longer than a round."""
        expiry_s = time.monotonic() + MAX_SETTINGS_AGE_S
        self._watcher.add_lost_columns(self._learner.columns.lost_names)
        for reason in self._watcher.poll_files():
            self._loop.call_soon_threadsafe(self._log_failure, reason)
        if (loaded := self._get_loaded_settings()) != self._loaded:
            self._loaded = loaded
            self._loop.call_soon_threadsafe(self._apply_settings, loaded)
        self._expiry_s = expiry_s
        self._watcher.save_accepted_copy()

    def has_current_settings(self, now_s: float) -> bool:
        """Reads the expiry first, because the polling thread writes it last."""
        return now_s < self._expiry_s and self._applied is self._loaded

    def _get_loaded_settings(self) -> _LoadedSettings:
        watcher = self._watcher
        return _LoadedSettings(
            watcher.config,
            watcher.alliance,
            watcher.tls,
            watcher.is_current,
            watcher.error,
            watcher.tokens,
        )

    def _apply_settings(self, loaded: _LoadedSettings) -> None:
        self._learner.is_suspended = True
        self._applied, self.error = loaded, loaded.error
        self._apply_tokens(loaded.tokens)
        try:
            self._learner.apply_settings(
                LearnerSettings.from_config(loaded.config, loaded.tls.private_key), loaded.alliance
            )
        except MeshwellError as error:  # Only another edit can change this result.
            self.error = str(error)
            self._log_failure(self.error)
            return
        self._apply_roster(loaded.alliance, loaded.tls)
        for encoder in self.encoders:
            encoder.set_optional_columns(loaded.alliance.features.optional_columns)
        if loaded.is_current:
            self._learner.is_suspended = False
            version = loaded.alliance.version
            self._log.write_event("info", "settings_reloaded", alliance_version=version)
        self._check_features()

    def _check_features(self) -> None:
        """Release 0.2.0 built alliances with features that identify a cardholder."""
        try:
            check_cardholder_columns(self._applied.alliance.features)
        except MeshwellError as error:
            self._learner.is_suspended = True
            self.error = f"no row is shared until you found a new alliance: {error}"
            self._log_failure(self.error)

    def _log_failure(self, reason: str) -> None:
        self._counters.reload_failure_count += 1
        self._log.write_event("error", "reload_failed", reason=reason)

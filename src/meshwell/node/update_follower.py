"""Verifies, stores and serves signed alliance updates, on a thread that no round waits for."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from meshwell.config import Alliance, ConfigError, ConfigWatcher, MemberConfig
from meshwell.config.files import read_file_stamp
from meshwell.config.update_store import UpdateStore
from meshwell.core import Learner
from meshwell.gossip.update_exchange import UpdateExchange
from meshwell.node.event_log import EventLog


class UpdateFollower:
    """It only writes checked copies. The watcher applies them, like any other alliance file."""

    def __init__(self, watcher: ConfigWatcher, learner: Learner, log: EventLog) -> None:
        self._watcher, self._log, self._loop = watcher, log, asyncio.get_running_loop()
        self._store = UpdateStore(watcher.config_path, watcher.config, watcher.newest_alliance)
        self._executor = ThreadPoolExecutor(1, "updates")
        self._scanned_state: tuple[object, ...] | None = None
        self._is_scanning = False
        self.exchange = UpdateExchange(
            self._load_batch, self._apply_batch, learner.field_digests, learner.set_peer_fields
        )

    def poll_directory(self) -> None:
        """Find what `meshwell alliance publish` or `apply` has left. Call off the event loop."""
        if (newest := self._watcher.newest_alliance).approvers and not self._is_scanning:
            policy = self._watcher.alliance.version, self._watcher.config.automatic_changes
            state = newest.version, policy, read_file_stamp(self._store.directory)
            if state != self._scanned_state:
                self._scanned_state, self._is_scanning = state, True
                self._executor.submit(self._run_task, self._apply_stored_updates, self._end_scan)

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)

    def _load_batch(
        self, base_version: int, last_version: int, on_done: Callable[[bytes], None]
    ) -> None:
        task = partial(self._store.load_batch, base_version, last_version)
        self._executor.submit(self._run_task, task, on_done)

    def _apply_batch(self, slot: int, batch: bytes, on_done: Callable[[], None]) -> None:
        task = partial(self._advance_version, partial(self._store.apply_batch, batch), slot)
        self._executor.submit(self._run_task, task, lambda _: on_done())

    def _run_task(self, task: Callable[[], bytes | None], on_done: Callable[[bytes], None]) -> None:
        result, call_soon = None, self._loop.call_soon_threadsafe
        if (watched := self._watcher.newest_alliance).version >= self._store.newest.version:
            self._store.newest = watched
        try:
            result = task()
        except (ConfigError, OSError, ImportError) as error:
            self._scanned_state = None  # The next poll tries again.
            call_soon(self._log_failure, str(error), None)
        except Exception as error:
            call_soon(self._log.write_exception, "callback_failed", error)
        missing_versions = self._store.find_missing_versions()
        call_soon(self.exchange.announce_version, self._store.newest.version, missing_versions)
        call_soon(on_done, result or b"")

    def _apply_stored_updates(self) -> None:
        self._store.scan_directory()
        self._advance_version(self._store.apply_stored_updates, None)

    def _end_scan(self, _: bytes) -> None:
        self._is_scanning = False

    def _advance_version(
        self, apply_updates: Callable[[MemberConfig, Alliance], list[str]], slot: int | None
    ) -> None:
        watcher, copy_count = self._watcher, self._store.copy_count
        try:
            for reason in apply_updates(watcher.config, watcher.alliance):
                self._loop.call_soon_threadsafe(self._log_failure, reason, slot)
        finally:
            if self._store.copy_count != copy_count:
                watcher.request_reload()

    def _log_failure(self, reason: str, slot: int | None) -> None:
        self._log.write_event("error", "update_failed", slot=slot, reason=reason)

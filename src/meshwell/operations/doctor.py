"""Checks a member's configuration, disk, learner, neighbors and clock. Changes nothing."""

import os
import shlex
import shutil
import stat
import statistics
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from meshwell.client import ApiError, Client, ClientError, TransportError
from meshwell.config import (
    Alliance,
    ConfigError,
    ConfigWatcher,
    MemberConfig,
    get_card_path,
    get_start_marker_path,
)
from meshwell.config.card_signing import load_card, verify_alliance
from meshwell.config.certificate_expiry import describe_expiry, read_expiry_time_s
from meshwell.config.creation import select_noise_multiplier
from meshwell.config.description import format_time
from meshwell.config.marker_location import check_start_marker_location
from meshwell.config.validation import is_loopback_host, parse_address
from meshwell.core.store import find_damaged_segments
from meshwell.errors import MeshwellError
from meshwell.features import check_cardholder_columns
from meshwell.node.sockets import create_listener
from meshwell.operations.data_checks import (
    FILE_SYSTEM,
    check_owner,
    salvage_start_marker,
    verify_ledger,
)
from meshwell.operations.disk_forecast import check_disk_forecast
from meshwell.operations.findings import FAILURE, OK, WARNING, Finding
from meshwell.operations.learner_checks import check_running_learner, is_current_release
from meshwell.operations.peer_checks import check_peers, select_neighbors
from meshwell.paths import is_present
from meshwell.privacy import calibrate_noise_multiplier
from meshwell.storage import BATCH_LOG_FORMAT, LEDGER_FORMAT, CorruptionError, StorageError
from meshwell.storage.batch_log import verify_batch_log
from meshwell.storage.log_file import LogFile
from meshwell.storage.record_file import read_pin
from meshwell.storage.salvage_file_system import is_medium_error

MIN_FREE_BYTES = 1 << 30
MAX_SYNC_TIME_S = 0.05


def run_checks(config_path: Path, include_all_members: bool = False) -> Iterator[Finding]:
    try:
        watcher = ConfigWatcher(config_path)
        config, alliance = watcher.config, watcher.alliance
        verify_alliance(alliance)
    except MeshwellError as error:
        yield Finding(FAILURE, "configuration", str(error))
        return
    yield Finding(OK, "configuration", f"{config_path} is valid for {config.member_id}")
    yield from _check_secret_modes(config_path, config)
    api_host = parse_address(config.api_listen_address)[0]
    if config.api_certificate_path is None and not is_loopback_host(api_host):
        message = "an API off loopback needs TLS; run `meshwell card api-certificate HOST`"
        yield Finding(FAILURE, "configuration", message)
        return
    if config.api_certificate_path is not None:
        yield _check_certificate(config.api_certificate_path)
    yield from _check_alliance(config_path, config, alliance)
    yield from _check_disk(config.data_directory)
    yield from _check_logs(config)
    yield from _check_pin(config.data_directory)
    yield from _check_start_marker(config_path, config)
    linked_ids = []
    try:
        with Client.from_config(config) as client:
            status = client.get_status()
    except ApiError as error:
        message = f"{config.api_url}: {error}; check that no other service uses api_listen_address"
        yield Finding(FAILURE, "learner", message)
    except TransportError:
        yield from _check_stopped_learner(config)
    except (ClientError, ConfigError) as error:
        yield Finding(FAILURE, "learner", str(error))
    else:
        linked_ids = [neighbor["id"] for neighbor in status["neighbors"]]
        findings = check_running_learner(config, alliance, status)
        yield from (item for item in findings if item.subject != "columns")  # reported above
        if is_current_release(status):
            yield from _check_running_noise(config, status)
            yield check_disk_forecast(config, alliance, status)
    entries = select_neighbors(config, alliance, linked_ids, include_all_members)
    yield from check_peers(watcher.tls, alliance, entries)
    for entry in alliance.members if include_all_members else ():
        if not entry.address and entry.id not in (config.member_id, *config.blocked_members):
            message = "is outbound-only and cannot be probed; ask it for its version and release"
            yield Finding(WARNING, f"neighbor {entry.id}", message)


def _check_secret_modes(config_path: Path, config: MemberConfig) -> Iterator[Finding]:
    """The learner reaches a path of another owner, such as a container's volume, by its group."""
    for path in (config_path, config.key_path, config.api_key_path, config.data_directory):
        if not (path and is_present(path)):
            continue
        metadata = path.stat()
        if os.geteuid() in (0, metadata.st_uid):
            mask, advice = stat.S_IRWXG | stat.S_IRWXO, "run `chmod go="
        else:  # Each file in the data directory has mode 0600, so others may list it.
            mask = stat.S_IWOTH if path == config.data_directory else stat.S_IRWXO
            advice = f"ask its owner, user {metadata.st_uid}, to run `chmod o="
        if metadata.st_mode & mask:
            message = f"other users have access to {path}; {advice} {shlex.quote(str(path))}`"
            yield Finding(FAILURE, "permissions", message)


def _check_certificate(path: Path) -> Finding:
    """The learner reports on the certificate that it loaded, which may be an older one."""
    try:
        expiry_s = read_expiry_time_s(path)
    except MeshwellError as error:
        return Finding(FAILURE, "certificate", str(error))
    if (text := describe_expiry(expiry_s)) is None:
        return Finding(OK, "certificate", f"{path} is valid until {format_time(expiry_s)}")
    return Finding(WARNING if expiry_s > time.time() else FAILURE, "certificate", f"{path} {text}")


def _check_alliance(
    config_path: Path, config: MemberConfig, alliance: Alliance
) -> Iterator[Finding]:
    message = (
        f"version {alliance.version}, {len(alliance.members)} members, "
        f"fingerprint {alliance.compute_fingerprint()}"
    )
    yield Finding(OK, "alliance", message)
    if alliance.get_member(config.member_id).address and not config.peer_listen_address:
        message = (
            "your card has an address, but peer_listen_address is empty; set it, or run "
            "`meshwell card update --outbound-only`"
        )
        yield Finding(FAILURE, "alliance", message)
    if alliance.genesis_time_s > time.time():
        message = f"training starts at {format_time(alliance.genesis_time_s)}; learners wait for it"
        yield Finding(WARNING, "alliance", message)
    try:
        check_cardholder_columns(alliance.features)
    except MeshwellError as error:
        yield Finding(FAILURE, "alliance", f"{error}; found a new alliance without that column")
    policy = config.column_policy
    if open_decisions := policy.describe_open_decisions(alliance.features):
        severity = FAILURE if policy.is_sharing_paused(alliance.features) else WARNING
        yield Finding(severity, "columns", open_decisions)
    for name in policy.list_local_columns(alliance.features):
        if name in config.columns:
            yield Finding(OK, "columns", f"{name} trains only your local model")
    member_ids = {entry.id for entry in alliance.members}
    for member_id in sorted({*config.blocked_members, *config.peer_address_overrides} - member_ids):
        message = f"{config_path} names {member_id}, which is not a member; correct or remove it"
        yield Finding(WARNING, "configuration", message)
    entry = alliance.get_member(config.member_id)
    card_path = get_card_path(config_path.parent, config.member_id)
    if is_present(card_path) and load_card(card_path) != entry.get_card():
        message = f"{card_path} is not the card in the alliance file; build a version with it"
        yield Finding(WARNING, "card", message)
    multiplier = select_noise_multiplier(config.epsilon_cap, config.delta, config.noise_multiplier)
    if abs(multiplier / entry.noise_multiplier - 1) > 1e-6:
        message = (
            f"your settings give the noise multiplier {multiplier:.4g}, but your card declares "
            f"{entry.noise_multiplier:.4g}; run `meshwell card update`"
        )
        yield Finding(WARNING, "card", message)
    if multiplier < calibrate_noise_multiplier(config.epsilon_cap, config.delta) * (1 - 1e-6):
        message = (
            f"with noise_multiplier = {multiplier:g} a release costs more than the cap, so nothing "
            "is shared; remove the key to calibrate the noise"
        )
        yield Finding(WARNING, "privacy", message)


def _check_running_noise(config: MemberConfig, status: dict[str, Any]) -> Iterator[Finding]:
    multiplier = select_noise_multiplier(config.epsilon_cap, config.delta, config.noise_multiplier)
    is_spend_within_cap = status["epsilon_spent"] <= config.epsilon_cap
    if is_spend_within_cap and abs(multiplier / status["noise_multiplier"] - 1) > 1e-6:
        message = (
            f"it runs with the noise multiplier {status['noise_multiplier']:.4g}, but your "
            f"settings give {multiplier:.4g}; restart it"
        )
        yield Finding(WARNING, "learner", message)


def _check_disk(data_directory: Path) -> Iterator[Finding]:
    directory = next(path for path in (data_directory, *data_directory.parents) if is_present(path))
    try:
        sync_time_s = _measure_sync_time(directory)
    except OSError as error:
        message = f"cannot write to {directory}: {error.strerror}; check its owner and free space"
        yield Finding(FAILURE, "disk", message)
        return
    free_bytes = shutil.disk_usage(directory).free
    message = f"{directory}: {free_bytes / 2**30:.1f} GiB free, {sync_time_s * 1e3:.1f} ms per sync"
    if free_bytes < MIN_FREE_BYTES:
        yield Finding(WARNING, "disk", f"{message}; free some space, because the ledger grows")
    elif sync_time_s > MAX_SYNC_TIME_S:
        yield Finding(WARNING, "disk", f"{message}; each batch waits for one, so use a faster disk")
    else:
        yield Finding(OK, "disk", message)


def _check_logs(config: MemberConfig) -> Iterator[Finding]:
    directory = config.data_directory
    advice = "stop the learner, try `meshwell backup`, and restore the last two backups in order"
    try:
        check_owner(config, directory)
        if LogFile(FILE_SYSTEM, directory, LEDGER_FORMAT).was_created():
            verify_ledger(directory)
        verify_batch_log(FILE_SYSTEM, directory)
        if LogFile(FILE_SYSTEM, directory, BATCH_LOG_FORMAT).was_created():
            yield from _check_segments(directory)
    except CorruptionError as error:
        yield Finding(FAILURE, "data", f"{error}; {advice}")
    except MeshwellError as error:
        suffix = (
            f"; if the error is permanent, {advice}" if is_medium_error(error.__cause__) else ""
        )
        yield Finding(FAILURE, "data", f"{error}{suffix}")


def _check_segments(directory: Path) -> Iterator[Finding]:
    read_errors: list[StorageError] = []
    for path in find_damaged_segments(FILE_SYSTEM, directory, read_errors.append):
        message = f"{path} is damaged; check the disk. A learner repairs it within a day, if it can"
        yield Finding(WARNING, "data", message)
    for message in sorted(set(map(str, read_errors))):
        yield Finding(WARNING, "data", f"{message}; check the disk")


def _check_pin(directory: Path) -> Iterator[Finding]:
    try:
        read_pin(FILE_SYSTEM, directory)
    except StorageError as error:
        yield Finding(FAILURE, "data", f"{error}; pin again, or the learner will not start")


def _check_start_marker(config_path: Path, config: MemberConfig) -> Iterator[Finding]:
    """A start replaces a damaged marker, but fails on an unreadable one."""
    try:
        check_start_marker_location(config_path, config)
        salvage_start_marker(get_start_marker_path(config_path, config))
    except MeshwellError as error:
        advice = "; if the error is permanent, move the file away"
        yield Finding(FAILURE, "data", f"{error}{advice * is_medium_error(error.__cause__)}")


def _measure_sync_time(directory: Path) -> float:
    durations_s = []
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        for _ in range(5):
            start_s = time.monotonic()
            file.write(bytes(4096))
            os.fdatasync(file.fileno())
            durations_s.append(time.monotonic() - start_s)
    return statistics.median(durations_s)


def _check_stopped_learner(config: MemberConfig) -> Iterator[Finding]:
    yield Finding(
        WARNING, "learner", f"no answer at {config.api_url}; start it with `meshwell run`"
    )
    for key in ("peer_listen_address", "api_listen_address"):
        try:
            if address := getattr(config, key):
                create_listener(key, address).close()
        except MeshwellError as error:
            yield Finding(FAILURE, "learner", f"{error}; free the port or change {key}")

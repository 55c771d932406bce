"""Many members on one host. Each has a directory under one root, and its own service."""

import codecs
import csv
import os
import pwd
import subprocess
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from meshwell.client import Client, ClientError
from meshwell.config import MEMBER_FILE_NAME, ConfigError, load_member_config, parse_address
from meshwell.config.card import MemberCard
from meshwell.config.creation import create_member, select_noise_multiplier
from meshwell.config.files import read_file
from meshwell.config.member import DEFAULT_EPSILON_CAP, select_share_delays
from meshwell.config.validation import check_host, convert_document, prefix_errors
from meshwell.errors import MeshwellError
from meshwell.paths import is_present
from meshwell.privacy import DEFAULT_DELTA

MARKER_DIRECTORY_NAME = "marker"  # the one directory beside the data that the service may write
REQUEST_TIMEOUT_S = 5.0
POLL_INTERVAL_S = 0.2


class HostedMember(msgspec.Struct, forbid_unknown_fields=True):
    """A row of the operator's table."""

    member_id: str
    declared_rate: float
    epsilon: float = DEFAULT_EPSILON_CAP
    feed: str = "live"
    report_feed: str = "nightly"

    def __post_init__(self) -> None:
        select_share_delays(self.feed, self.report_feed)
        noise_multiplier = select_noise_multiplier(self.epsilon, DEFAULT_DELTA, None)
        MemberCard(
            id=self.member_id,
            address="localhost:1",
            declared_rate=self.declared_rate,
            noise_multiplier=noise_multiplier,
        )


def read_member_table(path: Path) -> list[HostedMember]:
    members: dict[str, HostedMember] = {}
    reader = csv.DictReader(read_file(path).decode("utf-8-sig", "replace").splitlines())
    for row in reader:
        with prefix_errors(f"line {reader.line_num}"):
            if None in row:
                raise ConfigError(f"{path}: more cells than the header has; quote any comma")
            if cells := {name.strip(): cell.strip() for name, cell in row.items() if cell}:
                member = convert_document(cells, HostedMember, path, is_strict=False)
                if members.setdefault(member.member_id, member) is not member:
                    raise ConfigError(f"{path}: member_id {member.member_id!r} is repeated")
    return list(members.values())


def list_config_paths(root: Path, member_ids: Sequence[str] = ()) -> dict[str, Path]:
    """Return the member files of `member_ids`, or of all members."""
    paths = {path.parent.name: path for path in sorted(root.glob(f"*/{MEMBER_FILE_NAME}"))}
    if unknown_ids := [member_id for member_id in member_ids if member_id not in paths]:
        raise ConfigError(f"{root} has no member {unknown_ids[0]!r}")
    if not paths:
        raise ConfigError(f"{root} has no member that this user can read; pass --root")
    return {member_id: paths[member_id].absolute() for member_id in member_ids or paths}


def create_members(
    members: Sequence[HostedMember], root: Path, data_root: Path, address: str, api_host: str
) -> Iterator[str]:
    """Create each member that `root` lacks, on the next two unassigned ports, and yield its id."""
    host, first_port = parse_address(address)
    check_host("--api-host", api_host)
    used_ports = {
        parse_address(listen_address)[1]
        for config in map(load_member_config, root.glob(f"*/{MEMBER_FILE_NAME}"))
        for listen_address in (config.peer_listen_address, config.api_listen_address)
        if listen_address
    }
    new_members = [x for x in members if not is_present(root / x.member_id / MEMBER_FILE_NAME)]
    ports = [port for port in range(first_port, 65_536) if port not in used_ports]
    if len(ports) < 2 * len(new_members):
        raise ConfigError(f"{len(new_members)} members need two ports each from {first_port} up")
    for member, peer_port, api_port in zip(new_members, ports[::2], ports[1::2], strict=False):
        directory = root / member.member_id
        for path in (directory, directory / MARKER_DIRECTORY_NAME, data_root / member.member_id):
            path.mkdir(mode=0o700, parents=True, exist_ok=True)
        create_member(
            directory,
            member.member_id,
            advertised_address=_format_address(host, peer_port),
            declared_rate=member.declared_rate,
            peer_listen_address=_format_address("::" if ":" in host else "0.0.0.0", peer_port),
            api_listen_address=_format_address(api_host, api_port),
            epsilon_cap=member.epsilon,
            data_directory=data_root / member.member_id,
            start_marker_path=f"{MARKER_DIRECTORY_NAME}/started",
            share_delay_s=select_share_delays(member.feed, member.report_feed),
        )
        yield member.member_id


def _format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def control_services(action: Sequence[str], member_ids: Sequence[str]) -> None:
    units = [f"meshwell@{member_id}.service" for member_id in member_ids]
    if status := subprocess.run(["systemctl", *action, "--", *units]).returncode:
        raise MeshwellError(f"`systemctl {' '.join(action)}` failed with status {status}")


def is_service_active(member_id: str) -> bool:
    arguments = ["systemctl", "is-active", "--quiet", f"meshwell@{member_id}.service"]
    return subprocess.run(arguments).returncode == 0


def create_member_client(config_path: Path) -> Client | Exception:
    """Return the client or the error. No other thread may run: this can change the process's user.

    A member file names files, whose content the client sends to an address in that same file.
    """
    try:
        with _switch_to_owner(config_path):
            return Client.from_config(load_member_config(config_path), REQUEST_TIMEOUT_S)
    except (ConfigError, ClientError, OSError) as error:
        return error


def check_equal_caps(config_paths: Mapping[str, Path]) -> None:
    """One --epsilon of `restore` would raise the lower caps, or undercount the others' spend."""
    caps = {}
    for member_id, path in config_paths.items():
        with _switch_to_owner(path):
            caps[member_id] = load_member_config(path).epsilon_cap
    if len(set(caps.values())) > 1:
        listing = ", ".join(f"{member_id} has {cap:g}" for member_id, cap in caps.items())
        raise MeshwellError(
            f"nothing was restored, because the members' caps differ: {listing}; select those with "
            "one cap by --member"
        )


@contextmanager
def _switch_to_owner(path: Path) -> Iterator[None]:
    """As root, read only what the user can who owns `path` or its directory."""
    owners = [status for status in (path.parent.stat(), path.stat()) if status.st_uid]
    with ExitStack() as stack:
        if owners and os.geteuid() == 0:
            user_id, group_ids = owners[0].st_uid, [owners[0].st_gid]
            with suppress(KeyError):  # A container's user may have no account.
                account = pwd.getpwuid(user_id)
                group_ids = os.getgrouplist(account.pw_name, account.pw_gid)
            codecs.lookup("utf-8-sig")  # That user may be unable to import this codec.
            stack.callback(os.setgroups, os.getgroups())
            stack.callback(os.setegid, os.getegid())
            stack.callback(os.seteuid, 0)
            os.setgroups(group_ids)
            os.setegid(group_ids[0])
            os.seteuid(user_id)
        yield


def get_member_status(client: Client | Exception) -> dict[str, Any]:
    """Return the learner's status with `is_ready`, or the state `down` and a warning."""
    try:
        if isinstance(client, Exception):
            raise client
        with client:
            return client.get_status() | {"is_ready": client.is_ready(), "api_url": client.api_url}
    except (ConfigError, ClientError, OSError) as error:
        warning = {"subject": "learner", "message": str(error)}
        return {"state": "down", "is_ready": False, "warnings": [warning]}


def restart_member(config_path: Path, timeout_s: float) -> None:
    """Return once the learner can score again."""
    member_id = config_path.parent.name
    control_services(["restart"], [member_id])
    deadline_s = time.monotonic() + timeout_s
    while not (status := get_member_status(create_member_client(config_path)))["is_ready"]:
        if time.monotonic() > deadline_s:
            raise MeshwellError(
                f"{member_id} is {status['state']}, not ready, {timeout_s:g} s after its restart, "
                f"so no later member was restarted; see `journalctl --unit meshwell@{member_id}`"
                + "".join(f"\n  {warning['message']}" for warning in status["warnings"])
            )
        time.sleep(POLL_INTERVAL_S)

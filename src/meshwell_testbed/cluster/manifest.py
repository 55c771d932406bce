"""The files of a cluster: member directories, one alliance file, and a manifest that lists them."""

import shutil
import time
from pathlib import Path

import msgspec

from meshwell.client import Client
from meshwell.config import (
    DEFAULT_EPSILON_CAP,
    MEMBER_FILE_NAME,
    MemberCard,
    ShareDelays,
    Tokens,
    load_member_config,
)
from meshwell.config.building import build_alliance
from meshwell.config.checked_alliance import save_applied_alliance
from meshwell.config.creation import create_member
from meshwell.config.files import SECRET_MODE, read_json_file, write_json_file
from meshwell.features import BENCHMARK_FEATURES, FeatureSpec
from meshwell.learning import ScheduleSettings
from meshwell.paths import is_present
from meshwell_testbed.cluster.errors import ClusterError
from meshwell_testbed.cluster.ports import LOOPBACK_HOST, PortReservation
from meshwell_testbed.workload import STANDARD_SCHEDULE

MANIFEST_FORMAT = "meshwell-cluster/1"
MANIFEST_FILE_NAME = "manifest.json"
ALLIANCE_FILE_NAME = "alliance.json"
MEMBERS_DIRECTORY_NAME = "members"


class Placement(msgspec.Struct, frozen=True):
    """Several hosts. Member i runs on host i modulo the host count, on ports from `first_port`."""

    hosts: tuple[str, ...]
    first_port: int
    listen_host: str
    data_directory: str | None = None


class ClusterSettings(msgspec.Struct, frozen=True):
    """One member per declared rate. Without `placement`, all run on free loopback ports."""

    declared_rates: tuple[float, ...]
    epsilon: float = DEFAULT_EPSILON_CAP
    noise_multiplier: float | None = None
    schedule: ScheduleSettings = STANDARD_SCHEDULE
    features: FeatureSpec = BENCHMARK_FEATURES
    genesis_delay_s: float = 0.0
    has_proxies: bool = False
    placement: Placement | None = None
    share_delay_s: float = 5.0  # for every kind of row
    has_test_members: bool = True  # which also share rows without a time
    has_late_reports: bool = False
    has_local_features: bool = False  # The standard workload's cards have no habits.
    outbound_only_indexes: tuple[int, ...] = ()


class MemberPorts(msgspec.Struct, frozen=True):
    """Peers dial `advertised`. It differs from `peer` if a proxy listens on it."""

    api: int
    peer: int
    advertised: int


class ClusterMember(msgspec.Struct, frozen=True):
    """`index` equals the member's roster slot."""

    index: int
    id: str
    host_index: int
    ports: MemberPorts
    api_url: str
    directory_name: str
    data_directory_name: str
    tokens: Tokens

    @property
    def config(self) -> Path:
        return Path(self.directory_name, MEMBER_FILE_NAME)

    @property
    def data_directory(self) -> Path:
        return Path(self.data_directory_name)

    @property
    def log_path(self) -> Path:
        return Path(self.directory_name, "learner.log")

    def create_client(self, timeout_s: float = 10.0) -> Client:
        tokens = {f"{name}_token": getattr(self.tokens, name) for name in Tokens.__struct_fields__}
        return Client(self.api_url, timeout_s=timeout_s, **tokens)


class ClusterManifest(msgspec.Struct, frozen=True):
    directory_name: str
    settings: ClusterSettings
    genesis_time_s: float
    members: tuple[ClusterMember, ...]


def load_manifest(directory: Path) -> ClusterManifest | None:
    path = directory / MANIFEST_FILE_NAME
    if not is_present(path):
        return None
    manifest = read_json_file(path, ClusterManifest, MANIFEST_FORMAT)
    if manifest.directory_name != str(directory.resolve()):
        raise ClusterError(
            f"{directory}: this cluster was created in {manifest.directory_name}, and its member "
            "files contain that path; move it there"
        )
    return manifest


def check_same_settings(manifest: ClusterManifest, settings: ClusterSettings) -> None:
    def list_values(source: ClusterSettings) -> dict[str, object]:
        values = {"member_count": len(source.declared_rates), **msgspec.structs.asdict(source)}
        del values["genesis_delay_s"]
        return values

    requested_values = list_values(settings)
    for name, value in list_values(manifest.settings).items():
        if value != requested_values[name]:
            raise ClusterError(
                f"{manifest.directory_name} contains a cluster with {name} = {value!s:.60}, not "
                f"{requested_values[name]!s:.60}; use the same value or another directory"
            )


def create_manifest(
    directory: Path, settings: ClusterSettings, reservation: PortReservation
) -> ClusterManifest:
    """Create all keys and files. The manifest comes last, so an interrupted call is repeatable."""
    directory = directory.resolve()
    ports = _assign_ports(settings, reservation)
    members, cards = zip(
        *(_create_member(directory, settings, index, ports[index]) for index in range(len(ports))),
        strict=True,
    )
    genesis_time_s = time.time() + settings.genesis_delay_s
    alliance = build_alliance(
        cards, genesis_time_s=genesis_time_s, features=settings.features, schedule=settings.schedule
    )
    save_applied_alliance(alliance, directory / ALLIANCE_FILE_NAME)
    manifest = ClusterManifest(str(directory), settings, genesis_time_s, members)
    write_json_file(directory / MANIFEST_FILE_NAME, manifest, MANIFEST_FORMAT, SECRET_MODE)
    return manifest


def _assign_ports(settings: ClusterSettings, reservation: PortReservation) -> list[MemberPorts]:
    member_count = len(settings.declared_rates)
    stride = 3 if settings.has_proxies else 2
    if settings.placement is None:
        ports = reservation.allocate_ports(stride * member_count)
    else:
        first_port = settings.placement.first_port
        ports = list(range(first_port, first_port + stride * member_count))
    return [
        MemberPorts(api=ports[start], peer=ports[start + 1], advertised=ports[start + stride - 1])
        for start in range(0, len(ports), stride)
    ]


def _create_member(
    directory: Path, settings: ClusterSettings, index: int, ports: MemberPorts
) -> tuple[ClusterMember, MemberCard]:
    placement = settings.placement or Placement((LOOPBACK_HOST,), 0, LOOPBACK_HOST)
    member_id = f"member-{index:04d}"
    host_index = index % len(placement.hosts)
    member_directory = directory / MEMBERS_DIRECTORY_NAME / member_id
    data_directory = member_directory / "data"
    if placement.data_directory is not None:
        data_directory = Path(placement.data_directory, member_id)
    if is_present(data_directory):
        raise ClusterError(f"{data_directory} belongs to another cluster; use another directory")
    shutil.rmtree(member_directory, ignore_errors=True)  # Left by an interrupted call.
    has_address = index not in settings.outbound_only_indexes
    card = create_member(
        member_directory,
        member_id,
        advertised_address=f"{placement.hosts[host_index]}:{ports.advertised}"
        if has_address
        else "",
        peer_listen_address=f"{placement.listen_host}:{ports.peer}" if has_address else "",
        api_listen_address=f"{LOOPBACK_HOST}:{ports.api}",
        declared_rate=settings.declared_rates[index],
        epsilon_cap=settings.epsilon,
        noise_multiplier=settings.noise_multiplier,
        alliance_path=directory / ALLIANCE_FILE_NAME,
        data_directory=data_directory,
        share_delay_s=ShareDelays(*[settings.share_delay_s] * 3),
        is_test_member=settings.has_test_members,
        has_synthetic_rows=not settings.has_test_members,  # A test member implies it.
        has_late_reports=settings.has_late_reports,
        has_local_features=settings.has_local_features,
    )
    config = load_member_config(member_directory / MEMBER_FILE_NAME)
    member = ClusterMember(
        index=index,
        id=member_id,
        host_index=host_index,
        ports=ports,
        api_url=config.api_url,
        directory_name=str(member_directory),
        data_directory_name=str(data_directory),
        tokens=config.tokens.load_tokens(),
    )
    return member, card

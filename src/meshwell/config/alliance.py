"""The alliance file: the public values on which all members agree."""

import hashlib
import math
import re
from pathlib import Path

import msgspec

from meshwell.config.card import MAX_CALENDAR_TIME_S, MemberCard
from meshwell.config.files import read_json_file, write_json_file
from meshwell.config.validation import (
    ConfigError,
    check_member_id,
    check_range,
    create_setting_error,
)
from meshwell.features import BENCHMARK_FEATURES, FeatureSpec
from meshwell.learning import ScheduleSettings

ALLIANCE_FORMAT = "meshwell-alliance/1"
DEFAULT_RING_COUNT = 3
MAX_SLOT_COUNT = 16_384
MAX_APPROVER_COUNT = 16


class RosterEntry(MemberCard, frozen=True, kw_only=True):
    """A current member's card, and the slot that identifies the member on the wire."""

    slot: int

    def get_card(self) -> MemberCard:
        return MemberCard(**{name: getattr(self, name) for name in MemberCard.__struct_fields__})


class FormerMember(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Reserves a slot permanently. Unless revoked, the member may return with its key."""

    slot: int
    id: str
    revision: int
    certificates: tuple[str, ...]
    is_revoked: bool

    def __post_init__(self) -> None:
        check_member_id("id", self.id)
        check_range("revision", self.revision, 1, 1e9)


class Approvers(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A version that `threshold` of them have signed spreads by gossip."""

    keys: dict[str, str]  # Ed25519 public keys in hexadecimal, by name
    threshold: int

    def __post_init__(self) -> None:
        check_range("number of approvers", len(self.keys), 1, MAX_APPROVER_COUNT)
        # Any two majorities share an approver, who signs one version per number.
        check_range("threshold", self.threshold, len(self.keys) // 2 + 1, len(self.keys))
        if [*self.keys] != sorted(self.keys):  # Equal values must have one fingerprint.
            raise create_setting_error("keys", [*self.keys], "expected the names in sorted order")
        for name, key in self.keys.items():
            check_member_id("approver", name)
            if not re.fullmatch("[0-9a-f]{64}", key) or [*self.keys.values()].count(key) > 1:
                raise create_setting_error(name, key, "expected a distinct key of 64 hex digits")


class ModelChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    start_time_s: float
    label_delay_s: float | None = None
    retired_fields: tuple[str, ...] = ()  # They keep their parameters, which get one weight.
    appended_fields: tuple[str, ...] = ()  # Their shared weights are 0 until then.

    def __post_init__(self) -> None:
        check_range("start_time_s", self.start_time_s, 0, MAX_CALENDAR_TIME_S)
        if self.label_delay_s is not None:
            check_range("label_delay_s", self.label_delay_s, 1e-3, 1e8)


class Alliance(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, weakref=True):
    alliance_id: str  # The same in every version.
    version: int = 1
    genesis_time_s: float  # Unix time of round 0.
    ring_count: int = DEFAULT_RING_COUNT
    schedule: ScheduleSettings = msgspec.field(default_factory=ScheduleSettings)
    features: FeatureSpec = BENCHMARK_FEATURES
    changes: tuple[ModelChange, ...] | msgspec.UnsetType = msgspec.UNSET  # in the order of builds
    approvers: Approvers | msgspec.UnsetType = msgspec.UNSET
    members: tuple[RosterEntry, ...]
    former_members: tuple[FormerMember, ...] = ()

    def __post_init__(self) -> None:
        if not self.alliance_id.isprintable() or not 1 <= len(self.alliance_id) <= 64:
            raise create_setting_error(
                "alliance_id", self.alliance_id, "expected 1 to 64 printable characters"
            )
        check_range("version", self.version, 1, 1e9)
        check_range("genesis_time_s", self.genesis_time_s, 0, MAX_CALENDAR_TIME_S)
        check_range("ring_count", self.ring_count, 2, 4)
        if not self.members:
            raise create_setting_error("members", [], "expected at least one member")
        if not set(self.list_retired_fields()) < set(self.features.field_names[1:]):
            raise ConfigError("retired_fields: expected names of fields, and not all of them")
        names = [name for change in self.list_changes() for name in change.appended_fields]
        if names != [*self.features.field_names[self.features.founding_field_count :]] or any(
            field.is_appended != (field.name in names) for field in self.features.fields
        ):
            raise ConfigError("is_appended: expected it in exactly the appended_fields of changes")
        slots: set[int] = set()
        member_ids: set[str] = set()
        for holder in self.get_slot_holders():
            check_range("slot", holder.slot, 0, MAX_SLOT_COUNT - 1)
            if holder.slot in slots:
                raise create_setting_error("slot", holder.slot, "assigned to two members")
            if holder.id in member_ids:
                raise create_setting_error("id", holder.id, "listed twice")
            slots.add(holder.slot)
            member_ids.add(holder.id)

    def list_changes(self, time_s: float = math.inf) -> list[ModelChange]:
        return [change for change in self.changes or () if change.start_time_s <= time_s]

    def list_retired_fields(self, time_s: float = math.inf) -> list[str]:
        return [name for change in self.list_changes(time_s) for name in change.retired_fields]

    def list_unstarted_fields(self, time_s: float) -> list[str]:
        changes = (change for change in self.list_changes() if change.start_time_s > time_s)
        return [name for change in changes for name in change.appended_fields]

    def get_schedule(self, time_s: float = math.inf) -> ScheduleSettings:
        """Of the label delays that have started, the last one built applies."""
        delays_s = (change.label_delay_s for change in reversed(self.list_changes(time_s)))
        delay_s = next(filter(None, delays_s), self.schedule.label_delay_s)
        return msgspec.structs.replace(self.schedule, label_delay_s=delay_s)

    def get_slot_holders(self) -> list[RosterEntry | FormerMember]:
        return [*self.members, *self.former_members]

    def get_member(self, member_id: str) -> RosterEntry:
        for entry in self.members:
            if entry.id == member_id:
                return entry
        raise ConfigError(
            f"{member_id!r} is not a member in version {self.version} of the alliance"
        )

    def compute_fingerprint(self) -> str:
        """Return a 160-bit hash of the whole content, grouped for reading aloud."""
        digest = hashlib.sha256(msgspec.msgpack.encode([ALLIANCE_FORMAT, _normalize_numbers(self)]))
        return "-".join(digest.hexdigest()[start : start + 5] for start in range(0, 40, 5))


def load_alliance(path: Path) -> Alliance:
    """Load and validate the values. Signatures are verified by verify_alliance, not here."""
    return read_json_file(path, Alliance, ALLIANCE_FORMAT)


def save_alliance(alliance: Alliance, path: Path) -> None:
    write_json_file(path, _normalize_numbers(alliance), ALLIANCE_FORMAT)


def _normalize_numbers(alliance: Alliance) -> Alliance:
    """Convert integers in float fields, as loading does, so that equal values give equal bytes."""
    return msgspec.convert(msgspec.to_builtins(alliance), Alliance)

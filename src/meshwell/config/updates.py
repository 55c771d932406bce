"""The signed update: the difference that leads to an alliance version, with its approvals."""

from collections.abc import Sequence
from typing import Annotated, Any, Literal

import msgspec

from meshwell.config.alliance import Alliance, Approvers, FormerMember, RosterEntry
from meshwell.config.succession import check_succession
from meshwell.config.validation import ConfigError
from meshwell.errors import MeshwellError
from meshwell.gossip.update_exchange import MAX_BATCH_BYTES

HOLDER_FIELDS = "members", "former_members"


class OtherBaseError(ConfigError):
    """The approvers signed this difference, but for another content of the previous version."""


class SignedUpdate(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: Literal["meshwell-update/1"] = "meshwell-update/1"
    version: Annotated[int, msgspec.Meta(ge=1, le=10**9)]
    fingerprint: str  # of the resulting alliance file
    difference: str  # JSON, parsed only once the signatures are verified
    signatures: dict[str, bytes] = {}  # by public key

    def encode_message(self, alliance_id: str) -> bytes:
        values = self.format, alliance_id, self.version, self.fingerprint, self.difference
        return msgspec.msgpack.encode(values)

    def encode_line(self) -> bytes:
        if len(line := msgspec.json.encode(self) + b"\n") > MAX_BATCH_BYTES:
            raise ConfigError(
                f"the update has {len(line)} bytes, over the limit of {MAX_BATCH_BYTES}; "
                "split its changes between several versions"
            )
        return line


class _Difference(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    settings: dict[str, Any]
    members: list[RosterEntry]
    former_members: list[FormerMember]


def decode_update(line: bytes) -> SignedUpdate:
    try:
        return msgspec.json.decode(line, type=SignedUpdate)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ConfigError(f"not a meshwell-update/1 file: {str(error)[:200]}") from None


def create_update(bases: Sequence[Alliance], proposed: Alliance) -> SignedUpdate:
    """Return the unsigned update that leads to `proposed` from each of `bases`."""
    settings = {
        name: None if value is msgspec.UNSET else value
        for name, value in msgspec.structs.asdict(proposed).items()
        if name not in HOLDER_FIELDS and any(getattr(base, name) != value for base in bases)
    }
    unchanged = set.intersection(*(set(base.get_slot_holders()) for base in bases))
    difference = _Difference(
        settings,
        [holder for holder in proposed.members if holder not in unchanged],
        [holder for holder in proposed.former_members if holder not in unchanged],
    )
    update = SignedUpdate(
        version=proposed.version,
        fingerprint=proposed.compute_fingerprint(),
        difference=msgspec.json.encode(difference).decode(),
    )
    for base in bases:
        _apply_difference(base, update)
    return update


def apply_update(current: Alliance, update: SignedUpdate) -> tuple[Alliance, SignedUpdate]:
    """Return the next version, and `update` without any signatures that a relay has added."""
    if update.version <= current.version:
        raise ConfigError(f"version {update.version} is not newer than version {current.version}")
    signatures = verify_approvals(current, update)
    proposed = _apply_difference(current, update)
    if proposed.approvers != current.approvers:  # A mistyped key must not end all updates.
        signatures |= verify_approvals(proposed, update)
    return proposed, msgspec.structs.replace(update, signatures=signatures)


def verify_approvals(alliance: Alliance, update: SignedUpdate) -> dict[str, bytes]:
    """Return the valid signatures by the approvers of `alliance`, if they reach its threshold."""
    # Imported here, because a learner that gets no update never needs this library's memory.
    from meshwell.config.keys import is_signature_valid

    approvers, message = get_approvers(alliance), update.encode_message(alliance.alliance_id)
    signatures = {
        key: update.signatures[key]
        for key in approvers.keys.values()
        if key in update.signatures and is_signature_valid(key, update.signatures[key], message)
    }
    if len(signatures) < approvers.threshold:
        raise ConfigError(
            f"version {update.version} has valid signatures by {len(signatures)} of the approvers "
            f"of version {alliance.version}, and needs {approvers.threshold}"
        )
    return signatures


def get_approvers(alliance: Alliance) -> Approvers:
    if not alliance.approvers:
        raise ConfigError(
            f"version {alliance.version} names no approvers, so each member installs the next "
            "version with `meshwell alliance apply`"
        )
    return alliance.approvers


def _apply_difference(current: Alliance, update: SignedUpdate) -> Alliance:
    from meshwell.config.card_signing import verify_alliance

    try:
        difference = msgspec.json.decode(update.difference, type=_Difference)
        holders = {holder.id: holder for holder in current.get_slot_holders()}
        changed: list[RosterEntry | FormerMember] = [*difference.members]
        holders |= {holder.id: holder for holder in changed + difference.former_members}
        ordered = sorted(holders.values(), key=lambda holder: holder.slot)
        values = msgspec.structs.asdict(current) | difference.settings
        values["members"] = [holder for holder in ordered if isinstance(holder, RosterEntry)]
        values["former_members"] = [item for item in ordered if isinstance(item, FormerMember)]
        values = {
            name: value for name, value in values.items() if value not in (None, msgspec.UNSET)
        }
        proposed = msgspec.convert(values, Alliance)
        if (proposed.version, proposed.compute_fingerprint()) != (
            update.version,
            update.fingerprint,
        ):
            raise ConfigError("the result has another fingerprint")
        check_succession(current, proposed, may_change_slots=True)  # It is then pending.
        verify_alliance(proposed, current.members)
    except (msgspec.MsgspecError, MeshwellError, RecursionError) as error:
        raise OtherBaseError(
            f"version {update.version} does not follow this version {current.version}: {error}"
        ) from None
    return proposed

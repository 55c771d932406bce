"""Which signed versions a member applies without its operator."""

from collections.abc import Iterator

from meshwell.config.alliance import Alliance, FormerMember, ModelChange, RosterEntry
from meshwell.config.member import ChangeKind, MemberConfig
from meshwell.config.succession import check_succession
from meshwell.config.tls import get_own_entry
from meshwell.config.validation import ConfigError

AUTOMATIC_FIELDS = "version", "changes", "approvers", "members", "former_members"


def find_pending_reason(config: MemberConfig, current: Alliance, signed: Alliance) -> str | None:
    """Return why `signed` does not replace `current` automatically, if it does not."""
    kinds = {kind for kind, _, _ in _list_changes(current, signed)}
    if signed.approvers != current.approvers:
        kinds.add("approvers")
    changes = set(current.list_changes()) ^ set(signed.list_changes())
    if _list_label_delays(signed) != _list_label_delays(current):
        kinds.add("label_delay")
    names = set(Alliance.__struct_fields__).difference(AUTOMATIC_FIELDS)
    declined: list[str] = sorted(kinds.difference(config.automatic_changes))
    has_field_change = any(change.retired_fields or change.appended_fields for change in changes)
    if has_field_change or any(getattr(signed, name) != getattr(current, name) for name in names):
        declined.append("features")
    try:
        check_succession(current, signed)
        get_own_entry(config, signed)
    except ConfigError as error:
        return str(error)
    if declined:
        return (
            f"signed version {signed.version} changes {', '.join(declined)}, which "
            "automatic_changes does not cover; run `meshwell alliance export`, and apply that file"
        )
    return None


def _list_label_delays(alliance: Alliance) -> list[ModelChange]:
    return [change for change in alliance.list_changes() if change.label_delay_s]


def list_withdrawn_ids(config: MemberConfig, current: Alliance, pending: Alliance) -> list[str]:
    """Return the other members of `current` with a key that `pending` no longer accepts."""
    return [
        holder.id
        for kind, previous, holder in _list_changes(current, pending)
        if kind in config.automatic_changes and previous and holder.id != config.member_id
        if isinstance(holder, FormerMember) or set(previous.certificates) - set(holder.certificates)
    ]


def _list_changes(
    current: Alliance, signed: Alliance
) -> Iterator[tuple[ChangeKind, RosterEntry | FormerMember | None, RosterEntry | FormerMember]]:
    previous_holders = {holder.id: holder for holder in current.get_slot_holders()}
    for holder in signed.get_slot_holders():
        if (previous := previous_holders.get(holder.id)) == holder:
            continue
        if isinstance(holder, FormerMember):
            yield "revocations" if holder.is_revoked else "departures", previous, holder
        elif not isinstance(previous, RosterEntry):
            yield "joins", previous, holder
        else:
            if holder.certificates != previous.certificates:
                yield "keys", previous, holder
            if holder.address != previous.address:
                yield "addresses", previous, holder
            if holder.declared_rate != previous.declared_rate or (
                holder.noise_multiplier != previous.noise_multiplier
            ):
                yield "declarations", previous, holder

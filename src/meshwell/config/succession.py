"""The rules under which one alliance file may replace another."""

from collections.abc import Collection

from meshwell.config.alliance import Alliance, FormerMember, RosterEntry
from meshwell.config.card import identify_key
from meshwell.config.model_changes import check_model_succession
from meshwell.config.validation import ConfigError

FIXED_SETTING_REASONS = {
    "genesis_time_s": "round numbers count from it",
    "schedule": "neighbors on different versions would run different rounds and step sizes",
    "ring_count": "neighbors on different versions would compute different overlays",
}


def check_succession(current: Alliance, proposed: Alliance, may_change_slots: bool = False) -> None:
    """Raise unless a learner on `current` can switch to `proposed`. Verifies no signature.

    With `may_change_slots`, the switch needs a restart. No stored state refers to a slot.
    It may then also drop appended fields, which the data directory must not have.
    """
    if proposed == current:
        return
    for name, reason in FIXED_SETTING_REASONS.items():
        if getattr(proposed, name) != getattr(current, name):
            raise ConfigError(
                f"{name} differs from version {current.version} and cannot change, because "
                f"{reason}; found a new alliance instead"
            )
    if proposed.alliance_id != current.alliance_id:
        raise ConfigError(
            f"alliance_id is {proposed.alliance_id}, not {current.alliance_id}: this is another "
            "alliance; a later version is built with `meshwell alliance build --base`"
        )
    if proposed.version < current.version:
        raise ConfigError(
            f"version {proposed.version} is older than the current version {current.version}"
        )
    if proposed.version == current.version:
        raise ConfigError(
            f"version {proposed.version} is already in use with other content; "
            "build the next version with `meshwell alliance build --base`"
        )
    check_model_succession(current, proposed, may_drop_fields=may_change_slots)
    withdrawn_key_owners: dict[bytes, str] = {}
    proposed_holders = {holder.id: holder for holder in proposed.get_slot_holders()}
    for holder in current.get_slot_holders():
        if (successor := proposed_holders.get(holder.id)) is None:
            raise ConfigError(f"slot {holder.slot} belongs to {holder.id}, which must stay listed")
        if successor == holder:
            continue
        if successor.slot != holder.slot and not may_change_slots:
            raise ConfigError(
                f"slot {holder.slot} belongs to {holder.id}; if this file joins two that had one "
                "version number, apply it with --accept-new-slots, then restart the learner"
            )
        _check_slot_succession(holder, successor)
        for certificate in set(holder.certificates).difference(successor.certificates):
            withdrawn_key_owners[identify_key(certificate)] = holder.id
    for holder in proposed.get_slot_holders() if withdrawn_key_owners else ():
        for key_id in map(identify_key, holder.certificates):
            if (owner_id := withdrawn_key_owners.get(key_id, holder.id)) != holder.id:
                raise ConfigError(f"{holder.id} lists a key that belongs to {owner_id}")


def check_key_continuity(
    current: Alliance, proposed: Alliance, new_key_member_ids: Collection[str] = ()
) -> None:
    """Raise if a card in the verified file `proposed` is signed by no key known in `current`."""
    known_certificates = {holder.id: holder.certificates for holder in current.get_slot_holders()}
    for holder in proposed.get_slot_holders():
        if holder.id not in known_certificates or holder.id in new_key_member_ids:
            continue
        certificates = set(holder.certificates)
        if isinstance(holder, FormerMember):  # Unsigned, so it must not add or drop a key.
            is_continuous = certificates == set(known_certificates[holder.id])
        else:
            is_continuous = not certificates.isdisjoint(known_certificates[holder.id])
        if not is_continuous:
            raise ConfigError(
                f"the change of the keys of {holder.id} is not signed by its key in version "
                f"{current.version}; apply the versions between first, or confirm the key with "
                f"that member and pass --accept-new-key {holder.id}"
            )


def _check_slot_succession(
    holder: RosterEntry | FormerMember, successor: RosterEntry | FormerMember
) -> None:
    if _is_revoked(holder) and not _is_revoked(successor):
        raise ConfigError(f"{holder.id} is revoked permanently; it can join under a new id and key")
    if _is_revoked(holder) and not set(holder.certificates).issubset(successor.certificates):
        raise ConfigError(f"the keys of {holder.id} are revoked permanently, and must stay listed")
    if set(holder.certificates).isdisjoint(successor.certificates):
        return  # Revisions restart with a replaced key, which check_key_continuity reports.
    if successor.revision < holder.revision:
        raise ConfigError(
            f"card of {holder.id}: revision {successor.revision} is older than the current "
            f"revision {holder.revision}"
        )
    if successor.revision == holder.revision and successor.certificates != holder.certificates:
        raise ConfigError(
            f"card of {holder.id}: revision {holder.revision} is already in use with other keys"
        )


def _is_revoked(holder: RosterEntry | FormerMember) -> bool:
    return isinstance(holder, FormerMember) and holder.is_revoked

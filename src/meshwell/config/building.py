"""Builds alliance files, which depend on the set of cards and never on their order or a clock."""

from collections.abc import Collection, Iterable, Mapping

import msgspec

from meshwell.config.alliance import (
    DEFAULT_RING_COUNT,
    Alliance,
    Approvers,
    FormerMember,
    RosterEntry,
)
from meshwell.config.card import MemberCard
from meshwell.config.card_signing import verify_alliance
from meshwell.config.succession import check_key_continuity, check_succession
from meshwell.config.validation import ConfigError
from meshwell.features import DEFAULT_FEATURES, FeatureSpec
from meshwell.learning import ScheduleSettings


def build_alliance(
    cards: Iterable[MemberCard],
    *,
    genesis_time_s: float | None = None,
    features: FeatureSpec = DEFAULT_FEATURES,
    schedule: ScheduleSettings | None = None,
    ring_count: int = DEFAULT_RING_COUNT,
    approvers: Approvers | msgspec.UnsetType = msgspec.UNSET,
) -> Alliance:
    """Return version 1. Slots follow the sorted ids; genesis defaults to the newest card's time."""
    members = tuple(_create_entry(card, slot) for slot, card in enumerate(_sort_cards(cards)))
    if genesis_time_s is None:
        genesis_time_s = max((entry.issue_time_s for entry in members), default=0)
    alliance = Alliance(
        alliance_id="unassigned",
        genesis_time_s=float(genesis_time_s),
        ring_count=ring_count,
        schedule=schedule or ScheduleSettings(),
        features=features,
        approvers=approvers,
        members=members,
    )
    _check_outbound_count(members, ())
    verify_alliance(alliance)
    alliance_id = alliance.compute_fingerprint().replace("-", "")[:16]
    return msgspec.structs.replace(alliance, alliance_id=alliance_id)


def build_next_version(
    base: Alliance,
    cards: Iterable[MemberCard] = (),
    *,
    settings: Mapping[str, object] | None = None,
    removed_ids: Collection[str] = (),
    revoked_ids: Collection[str] = (),
    new_key_member_ids: Collection[str] = (),
) -> Alliance:
    """Return the version after `base`, with `cards` added or updated and other members kept.

    `settings` replaces fields of `base`. A change to a fixed field is refused with the reason.
    """
    holders = {holder.id: holder for holder in base.get_slot_holders()}
    next_slot = max(holder.slot for holder in holders.values()) + 1
    for member_id in sorted({*removed_ids, *revoked_ids}):
        if member_id not in holders:
            raise ConfigError(f"{member_id!r} is not in version {base.version} of the alliance")
        holder = holders[member_id]
        holders[member_id] = FormerMember(
            slot=holder.slot,
            id=holder.id,
            revision=holder.revision,
            certificates=holder.certificates,
            is_revoked=member_id in revoked_ids,
        )
    for card in _sort_cards(cards):
        if card.id in removed_ids or card.id in revoked_ids:
            raise ConfigError(f"{card.id} is both removed and given a card; omit one of the two")
        if card.id in holders:
            holders[card.id] = _create_entry(card, holders[card.id].slot)
        else:
            holders[card.id] = _create_entry(card, next_slot)
            next_slot += 1
    ordered = sorted(holders.values(), key=lambda holder: holder.slot)
    members = tuple(holder for holder in ordered if isinstance(holder, RosterEntry))
    former_members = tuple(holder for holder in ordered if isinstance(holder, FormerMember))
    alliance = msgspec.structs.replace(
        base, members=members, former_members=former_members, **(settings or {})
    )
    if alliance == base:
        raise ConfigError(f"nothing differs from version {base.version}")
    alliance = msgspec.structs.replace(alliance, version=base.version + 1)
    _check_outbound_count(members, base.members)
    verify_alliance(alliance)
    check_succession(base, alliance)
    check_key_continuity(base, alliance, new_key_member_ids)
    return alliance


def _check_outbound_count(members: Collection[RosterEntry], base: Iterable[RosterEntry]) -> None:
    """Each needs two neighbors with an address on a ring. Removals are never refused."""
    outbound_ids = {entry.id for entry in members if not entry.address}
    new_ids = outbound_ids.difference(entry.id for entry in base if not entry.address)
    if new_ids and 2 * len(outbound_ids) > len(members):
        raise ConfigError(
            f"with {min(new_ids)}, {len(outbound_ids)} of {len(members)} members are "
            "outbound-only, expected at most half; more members need `card update --address`"
        )


def _sort_cards(cards: Iterable[MemberCard]) -> list[MemberCard]:
    cards_by_id: dict[str, MemberCard] = {}
    for card in cards:
        if cards_by_id.setdefault(card.id, card) != card:
            raise ConfigError(f"two different cards have the id {card.id}")
    return [cards_by_id[member_id] for member_id in sorted(cards_by_id)]


def _create_entry(card: MemberCard, slot: int) -> RosterEntry:
    return RosterEntry(**msgspec.structs.asdict(card), slot=slot)

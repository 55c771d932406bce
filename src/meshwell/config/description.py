"""Describes an alliance file, or the changes between two, for the operator who approves it."""

import datetime

import msgspec

from meshwell.config.alliance import Alliance, FormerMember, ModelChange, RosterEntry
from meshwell.config.keys import compute_key_id


def format_time(unix_time_s: float) -> str:
    return f"{datetime.datetime.fromtimestamp(unix_time_s, datetime.UTC):%Y-%m-%d %H:%M:%S} UTC"


def describe_changes(current: Alliance | None, proposed: Alliance) -> list[str]:
    """Return one line per difference. Without `current`, describe all of `proposed`."""
    current_settings = _describe_settings(current) if current else {}
    lines = [
        f"{name}: {current_settings[name]} -> {value}" if current else f"{name}: {value}"
        for name, value in _describe_settings(proposed).items()
        if value != current_settings.get(name)
    ]
    old_changes, new_changes = current.list_changes() if current else [], proposed.list_changes()
    lines += [f"no longer {_describe_change(x)}" for x in old_changes if x not in new_changes]
    lines += [_describe_change(x) for x in new_changes if x not in old_changes]
    current_holders = (
        {holder.id: holder for holder in current.get_slot_holders()} if current else {}
    )
    for holder in sorted(proposed.get_slot_holders(), key=lambda holder: holder.slot):
        previous = current_holders.pop(holder.id, None)
        if previous != holder:
            lines.append(_describe_holder(previous, holder))
    lines += [
        f"- {member_id}: absent, and its slot is not reserved" for member_id in current_holders
    ]
    return lines


def _describe_change(change: ModelChange) -> str:
    parts = [f"label delay {change.label_delay_s:g} s"] if change.label_delay_s else []
    parts += [f"{name} is appended" for name in change.appended_fields]
    parts += [f"{name} is retired" for name in change.retired_fields]
    return f"from {format_time(change.start_time_s)}: {', '.join(parts)}"


def _describe_settings(alliance: Alliance) -> dict[str, object]:
    features = alliance.features
    return {
        "alliance id": alliance.alliance_id,
        "version": alliance.version,
        "genesis": format_time(alliance.genesis_time_s),
        "ring count": alliance.ring_count,
        "schedule": msgspec.json.encode(alliance.schedule).decode(),
        "features": (
            f"{len(features.field_names)} fields, {features.parameter_count} parameters, "
            f"hash {features.compute_hash()[:16]}"
        ),
        "optional columns": ", ".join(features.optional_columns) or "none",
        "approvers": (
            f"{approvers.threshold} of {', '.join(map('='.join, approvers.keys.items()))}"
            if (approvers := alliance.approvers)
            else "none"
        ),
    }


def _describe_holder(
    previous: RosterEntry | FormerMember | None, holder: RosterEntry | FormerMember
) -> str:
    if isinstance(holder, FormerMember):
        return f"- {holder.id}: {'revoked' if holder.is_revoked else 'left'} (slot {holder.slot})"
    values = _describe_values(holder)
    if isinstance(previous, RosterEntry):
        marker = "~"
        previous_values = _describe_values(previous)
        parts = [
            f"{name} {previous_values[name]} -> {value}"
            for name, value in values.items()
            if value != previous_values[name]
        ] or ["card issued again"]
    else:
        marker = "+"
        parts = [f"{name} {value}" for name, value in values.items()]
    if previous and set(previous.certificates).isdisjoint(holder.certificates):
        parts.append("NOT SIGNED BY THE PREVIOUS KEY")
    return f"{marker} {holder.id}: {', '.join(parts)}"


def _describe_values(entry: RosterEntry) -> dict[str, object]:
    return {
        "slot": entry.slot,
        "address": entry.address or "none (outbound-only)",
        "rate": f"{entry.declared_rate:g}/s",
        "noise multiplier": f"{entry.noise_multiplier:g}",
        "key": " and ".join(compute_key_id(certificate) for certificate in entry.certificates),
        "revision": entry.revision,
    }

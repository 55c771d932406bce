"""The audit result as text for a reader who does not know the system."""

import textwrap

from meshwell.config.description import format_time
from meshwell.operations.audit import AuditResult

CHECKS = (
    "Each record contains the SHA-256 hash of the previous one, and all checksums match.",
    "The recorded spend, the reserved round numbers and the watermarks never decrease.",
    "Each release was reserved in an earlier record, and none follows a stop as a second copy.",
    "No reservation exceeds the cap in force at its time, and no release follows a reached cap.",
    "The recorded spend is within the limit recomputed from the noise multiplier.",
)
MEANING = (
    "This member's learner sends other members summed statistics with random noise added, and "
    "never transactions. Epsilon limits what all other members together can infer from "
    "everything it has sent: adding or removing any one transaction changes the probability of "
    "any outcome by at most a factor of e^epsilon, plus delta. Smaller is more private. Each "
    "transaction is shared once, so the spend equals the cap from the start and does not grow."
)
SCOPE = (
    "The limit applies to each transaction, not to a cardholder with many transactions, and not "
    "to patterns that many transactions share. The audit verifies the learner's records, not the "
    "software that wrote them. Keep the anchor: `meshwell audit --anchor` later verifies that no "
    "record counted here was removed or rewritten."
)


def format_audit_report(result: AuditResult, subject: str) -> str:
    sections = {"Result": _format_verdict(result) + textwrap.wrap(result.anchor_note, 94)}
    if result.record_count:
        sections["Figures"] = _format_figures(result)
        sections["History"] = [
            f"{format_time(event.time_s)}  {event.description}" for event in result.events
        ]
    sections["Checks"] = [f"- {check}" for check in CHECKS]
    sections["Meaning"] = textwrap.wrap(MEANING, 94)
    sections["Scope"] = textwrap.wrap(SCOPE, 94)
    lines = [f"Privacy audit of {subject}"]
    for title, section_lines in sections.items():
        lines += ["", title, *(f"  {line}" for line in section_lines)]
    return "\n".join(lines)


def _format_verdict(result: AuditResult) -> list[str]:
    if result.violation_count:
        listed = [f"- {violation}" for violation in result.violations]
        return [f"FAILED. Violations found: {result.violation_count}.", *listed]
    if not result.record_count:
        return ["PASSED. The ledger is empty: it records no release."]
    spend = f"The spend is epsilon {result.epsilon_spent:.4f}"
    if result.epsilon_spent > result.epsilon_cap:
        return [
            f"PASSED. {spend}, made under an earlier, higher cap.",
            f"The cap is now {result.epsilon_cap:g}, so the learner sends no parameters.",
        ]
    return [f"PASSED. {spend}, within the cap of {result.epsilon_cap:g}."]


def _format_figures(result: AuditResult) -> list[str]:
    figures = {
        "Period": f"{format_time(result.first_time_s)} to {format_time(result.last_time_s)}",
        "Spend": f"epsilon {result.epsilon_spent:.4f} at delta {result.delta:g}",
        "Cap": f"epsilon {result.epsilon_cap:g}{' (reached)' if result.is_exhausted else ''}",
        "Limit from the noise": f"epsilon {result.epsilon_bound:.4f}, however long it runs",
        "Last released round": "none"
        if result.last_release_round is None
        else result.last_release_round,
        "Records": result.record_count,
        "Anchor": result.anchor,
    }
    return [f"{name + ':':22}{value}" for name, value in figures.items()]

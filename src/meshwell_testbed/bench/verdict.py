"""The sentences with which the report of a run starts."""

from collections import Counter
from collections.abc import Mapping, Sequence

from meshwell_testbed.checker import Violation


def describe_verdict(figures: Mapping[str, object], violations: Sequence[Violation]) -> str:
    sentences = ["Passed: the record shows no violation of a promise."]
    if violations:
        counts = Counter(violation.promise for violation in violations)
        names = ", ".join(f"{name} ({count:,})" for name, count in sorted(counts.items()))
        sentences = [f"Failed: the record shows violations of {names}."]
    if missing_count := figures["missing_member_count"]:
        sentences.append(f"{missing_count} members have no record and were not checked.")
    if figures["gain_share_p1"] is None:
        sentences.append("No snapshot was measured.")
    else:
        sentences.append(
            f"The worst 1% of the snapshots have a gain share of {figures['gain_share_p1']:.3f} "
            f"(0 is the base rate, and 1 is pooling without privacy), against "
            f"{figures['gain_share_alone']:.3f} for the median member alone."
        )
    if figures["faults"] is None:
        sentences.append("Releases and shared ids are checked only with --faults.")
    return " ".join(sentences)

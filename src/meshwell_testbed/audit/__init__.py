"""Black-box privacy audits of a real learner process, described in docs/proof/privacy-audit.md."""

from meshwell_testbed.audit.membership import MembershipResult, MembershipSettings, audit_membership
from meshwell_testbed.audit.observer import ObservedLearner
from meshwell_testbed.audit.traffic import TrafficResult, TrafficSettings, audit_traffic

__all__ = [
    "MembershipResult",
    "MembershipSettings",
    "ObservedLearner",
    "TrafficResult",
    "TrafficSettings",
    "audit_membership",
    "audit_traffic",
]

"""The member's own settings that the state machine needs."""

import math
from dataclasses import dataclass, field
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from meshwell.config import MemberConfig, ShareDelays
from meshwell.config.member import DEFAULT_DISPUTE_HORIZON_DAYS, DEFAULT_SHARE_DELAYS
from meshwell.features import RowKind
from meshwell.features.column_policy import ColumnPolicy
from meshwell.features.local_columns import LocalColumns
from meshwell.privacy import LedgerRecord, calibrate_noise_multiplier, compute_mu_limit

SYNTHETIC_COLUMN_POLICY = ColumnPolicy(undecided="shared")


@dataclass(frozen=True)
class LearnerSettings:
    member_id: str
    epsilon_cap: float
    delta: float
    noise_multiplier: float | None  # None calibrates it from the cap
    blocked_members: tuple[str, ...] = ()
    share_delay_s: ShareDelays = DEFAULT_SHARE_DELAYS
    is_test_member: bool = False  # is unfenced at each start, unless its disk was ever lost
    has_late_reports: bool = True
    column_policy: ColumnPolicy = SYNTHETIC_COLUMN_POLICY
    dispute_horizon_days: int = DEFAULT_DISPUTE_HORIZON_DAYS
    # Without it, the learner signs no votes on the time.
    private_key: Ed25519PrivateKey | None = field(default=None, repr=False, compare=False)
    local_columns: LocalColumns = ()
    card_key: bytes = field(default=b"", repr=False)
    label_maturity_s: float | None = None

    @classmethod
    def from_config(
        cls, config: MemberConfig, private_key: Ed25519PrivateKey | None = None
    ) -> Self:
        return cls(
            config.member_id,
            config.epsilon_cap,
            config.delta,
            config.noise_multiplier,
            config.blocked_members,
            config.share_delay_s,
            config.is_test_member,
            config.has_late_reports,
            config.column_policy,
            dispute_horizon_days=config.dispute_horizon_days,
            private_key=private_key,
            local_columns=config.local_columns,
            card_key=bytes.fromhex(config.local_features.card_key if config.local_features else ""),
            label_maturity_s=config.label_maturity_s,
        )

    def list_share_delays(self) -> tuple[float, ...]:
        return tuple(float(getattr(self.share_delay_s, kind)) for kind in RowKind)

    def select_noise_multiplier(self) -> float:
        return self.noise_multiplier or calibrate_noise_multiplier(self.epsilon_cap, self.delta)

    def select_start_multiplier(self, stored: LedgerRecord) -> float:
        """Return the noise multiplier of a process that starts on the ledger record `stored`.

        A cap below the spend pauses sharing, and only a cap that covers the spend ends the pause.
        So that lower cap does not set the noise.
        """
        multiplier = self.select_noise_multiplier()
        is_paused = stored.mu_squared > compute_mu_limit(self.epsilon_cap, self.delta) ** 2
        if self.noise_multiplier or not is_paused:
            return multiplier
        multiplier = stored.mu_squared**-0.5
        while multiplier**-2 > stored.mu_squared:  # by rounding
            multiplier = math.nextafter(multiplier, math.inf)
        return float(multiplier)

# ruff: noqa
# A variant for surrogate.py, which runs it from CACHE_DIRECTORY.
# It regresses each window's error on the weight at which its rows were summed, and scales the snapshot.
import numpy as np

from meshwell.learning import rule, staleness, update

MEMORY_CYCLES = globals().get("MEMORY_CYCLES", 20)


def install_variant():
    totals, update_weights = np.zeros(2), update.StateUpdater._update_weights
    compute_snapshot = rule.InformationFilter.compute_snapshot

    def record_evidence(self, prior, observations, windows):
        is_weight, weights = ~windows.is_intercept, windows.weights
        errors = ((1 + observations.excesses) / windows.odds_ratios - 1).clip(-3, 3)
        precisions = is_weight / (observations.noise_variances / windows.odds_ratios**2 + 0.2)
        totals[:] *= 1 - 1 / MEMORY_CYCLES
        totals[:] += precisions @ (weights * errors), precisions @ weights**2
        return update_weights(self, prior, observations, windows)

    def compute_scaled_snapshot(self, weight_scale=None):
        scale = min(1.0, max(0.001, 1 + totals[0] / (totals[1] + 5)))
        if self.state.intercept_index:
            return compute_snapshot(self, scale * staleness.get_weight_scale(self.state))
        snapshot, planner = compute_snapshot(self), self.planner
        snapshot[1:] *= scale
        snapshot[0] += planner.estimate_mean_logit() - planner.estimate_mean_logit(scale)
        return snapshot

    update.StateUpdater._update_weights = record_evidence
    rule.InformationFilter.compute_snapshot = compute_scaled_snapshot


install_variant()

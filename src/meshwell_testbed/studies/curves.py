"""Gain share over time, against epsilon and against the member count."""

from collections.abc import Sequence

from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell_testbed.evaluation import (
    Accuracy,
    Evaluator,
    RoundEvaluation,
    create_evaluator,
    get_evaluation_rounds,
    summarize_evaluations,
)
from meshwell_testbed.report import Plot, Table, render_plot
from meshwell_testbed.studies.measures import collect_snapshots
from meshwell_testbed.studies.settings import StudySettings
from meshwell_testbed.workload import StandardWorkload

EPSILONS = (0.5, 1.0, DEFAULT_EPSILON_CAP, 20.0)
SMALLER_MEMBER_COUNTS = (2, 8, 32, 128)
EARLY_SHARES_OF_RUN = (0.01, 0.02, 0.04, 0.07, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7)
GAIN_SHARE_LINES = {
    "snapshot, worst 1%": "gain_share_p1",
    "median member alone": "gain_share_alone",
    "largest member alone": "gain_share_largest_alone",
}


def _evaluate_run(
    settings: StudySettings, evaluator: Evaluator, epsilon: float, rounds: Sequence[int]
) -> list[RoundEvaluation]:
    with settings.start_simulation(evaluator.workload, epsilon_caps=(epsilon,)) as simulation:
        snapshots = collect_snapshots(simulation, rounds)
    return list(map(evaluator.evaluate_round, rounds, snapshots))


def _plot_losses(evaluations: Sequence[RoundEvaluation]) -> Plot:
    losses = {
        "base rate": [item.base_loss for item in evaluations],
        "median member alone": [item.alone_losses.min() for item in evaluations],
        "largest member alone": [item.largest_alone_losses.min() for item in evaluations],
        "snapshot, worst member": [item.losses.max() for item in evaluations],
        "pooled, no privacy": [item.pooled_losses.min() for item in evaluations],
    }
    rounds = [item.round for item in evaluations]
    lines = {label: (rounds, values) for label, values in losses.items()}
    return Plot("Loss over time", "round", "held-out log loss", lines)


def _plot_gain_shares(x_label: str, accuracies: dict[float, Accuracy]) -> Plot:
    lines = {
        label: (list(accuracies), [getattr(accuracy, name) for accuracy in accuracies.values()])
        for label, name in GAIN_SHARE_LINES.items()
    }
    y_label = "0 = base rate, 1 = pooled"
    return Plot(f"Gain share against {x_label}", x_label, y_label, lines, is_x_logarithmic=True)


def study_curves(settings: StudySettings) -> Table:
    final_rounds = get_evaluation_rounds(settings.round_count)
    early_rounds = [round(share * settings.round_count) for share in EARLY_SHARES_OF_RUN]
    rounds = [*early_rounds, *final_rounds]
    evaluator = create_evaluator(StandardWorkload(settings.member_count, settings.seed), rounds)
    history = _evaluate_run(settings, evaluator, DEFAULT_EPSILON_CAP, rounds)
    by_epsilon = {
        epsilon: summarize_evaluations(
            history[len(early_rounds) :]
            if epsilon == DEFAULT_EPSILON_CAP
            else _evaluate_run(settings, evaluator, epsilon, final_rounds)
        )
        for epsilon in EPSILONS
    }
    by_count: dict[float, Accuracy] = {}
    for count in (count for count in SMALLER_MEMBER_COUNTS if count < settings.member_count):
        evaluator = create_evaluator(StandardWorkload(count, settings.seed), final_rounds)
        evaluations = _evaluate_run(settings, evaluator, DEFAULT_EPSILON_CAP, final_rounds)
        by_count[count] = summarize_evaluations(evaluations)
    results = [(count, DEFAULT_EPSILON_CAP, accuracy) for count, accuracy in by_count.items()]
    results += [(settings.member_count, *item) for item in by_epsilon.items()]
    by_count[settings.member_count] = by_epsilon[DEFAULT_EPSILON_CAP]
    if settings.plot_directory is not None:
        for name, plot in (
            ("loss-over-time", _plot_losses(history)),
            ("gain-share-by-epsilon", _plot_gain_shares("epsilon", by_epsilon)),
            ("gain-share-by-member-count", _plot_gain_shares("member count", by_count)),
        ):
            (settings.plot_directory / f"{name}.svg").write_bytes(render_plot(plot))
    names = (*GAIN_SHARE_LINES.values(), "disagreement_max")
    rows = [
        (count, epsilon, *(getattr(accuracy, name) for name in names))
        for count, epsilon, accuracy in results
    ]
    return Table(("members", "epsilon", *GAIN_SHARE_LINES, "disagreement"), rows)

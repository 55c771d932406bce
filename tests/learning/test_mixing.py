import numpy as np
import pytest

from meshwell.learning import Mixer, NeighborRelease, Quantizer, compute_tolerances, defense
from tests.learning import mixing_twin

FIELD_SIZES = (1, 12, 301)
PARAMETER_COUNT = sum(FIELD_SIZES)
QUANTIZER = Quantizer(FIELD_SIZES)
IS_PARAMETER = np.arange(128) < QUANTIZER.blocks[:, 1:2]
TIME_SCALE_ROUNDS = 3_000
MEMORY_ROUNDS = defense.MEMORY_PER_TIME_SCALE * TIME_SCALE_ROUNDS


def encode_parameters(parameters, seed=0):
    return QUANTIZER.encode_parameters(np.asarray(parameters, np.float32), seed)


def create_mixer():
    return Mixer(QUANTIZER, np.zeros(PARAMETER_COUNT, np.float32))


def create_release(slot, payload, tolerance=1.0):
    return NeighborRelease(slot, payload, 6, 0.0, tolerance)


class Network:
    """Members on three random rings, each adding independent noise every round."""

    def __init__(self, member_count=24, noise=0.1, seed=0):
        self.rng = np.random.default_rng(seed)
        self.noise = noise
        self.states = np.zeros((member_count, PARAMETER_COUNT), np.float32)
        self.mixers = [create_mixer() for _ in range(member_count)]
        self.neighbors = [set() for _ in range(member_count)]
        for order in (self.rng.permutation(member_count) for _ in range(3)):
            for first, second in zip(order, np.roll(order, 1), strict=True):
                self.neighbors[first].add(int(second))
                self.neighbors[second].add(int(first))
        self.tolerances = np.ones((member_count, member_count))  # by receiver and sender
        self.noise_sum = np.zeros(PARAMETER_COUNT)

    def run_rounds(self, round_count, forge_payload=None):
        """`forge_payload(release)` returns what member 0 sends to the member with that release."""
        for _ in range(round_count):
            noise = self.noise * self.rng.standard_normal(self.states.shape, np.float32)
            self.noise_sum += noise.mean(0)
            releases = self.states + noise
            payloads = [encode_parameters(row, int(self.rng.integers(2**32))) for row in releases]
            for slot, mixer in enumerate(self.mixers):
                received = {other: payloads[other] for other in self.neighbors[slot]}
                if forge_payload and 0 in received:
                    received[0] = forge_payload(releases[slot])
                neighbors = [
                    create_release(*item, self.tolerances[slot, item[0]])
                    for item in received.items()
                ]
                mixer.mix_releases(
                    self.states[slot], releases[slot], payloads[slot], neighbors, TIME_SCALE_ROUNDS
                )

    def get_mean_error(self):
        return self.states[1:].mean(0) - self.noise_sum

    def get_limited_links(self):
        return {
            (slot, other)
            for slot, mixer in enumerate(self.mixers)
            for other in self.neighbors[slot]
            if mixer.limiter.get_status(other).is_limited
        }


def get_flows(account):
    """Return a view of the account's flows by window, block and lane."""
    flows = np.frombuffer(account, np.int16, 2 * IS_PARAMETER.size, defense.ACCOUNT_HEADER.size)
    return flows.reshape(len(IS_PARAMETER), 2, -1).swapaxes(0, 1)


def read_accounts(accounts):
    """Return the flows, mean flows and row energies, indexed as in the twin."""
    flows = np.array([get_flows(account)[:, IS_PARAMETER] for account in accounts], float)
    headers = np.array([defense.ACCOUNT_HEADER.unpack_from(account) for account in accounts])
    return flows.swapaxes(0, 1), headers[:, 1], headers[:, 2:].T


@pytest.mark.parametrize("link_count", range(1, 9))
def test_native_round_matches_twin(link_count):
    rng = np.random.default_rng(link_count)
    limited_count = 0
    for _ in range(30):
        own, row_counts = rng.standard_normal((2, PARAMETER_COUNT), np.float32)
        mixer = Mixer(QUANTIZER, row_counts)
        limiter = mixer.limiter
        limiter.spreads[:] = rng.integers(0, 150, limiter.spreads.shape)
        limiter.update_limits(own, TIME_SCALE_ROUNDS)
        limiter.round_count = len(QUANTIZER.blocks)  # past the rounds that update a block
        tolerances = rng.uniform(1, 2.8, link_count)
        releases, accounts = [], [limiter.accounts[slot] for slot in range(link_count)]
        for slot, account in enumerate(accounts):
            other = own + rng.choice([0.1, 0.3, 3, 100]) * rng.standard_normal(PARAMETER_COUNT)
            releases.append(create_release(slot, encode_parameters(other), tolerances[slot]))
            deviation = rng.choice([20, 100, 300, 900])
            get_flows(account)[:, IS_PARAMETER] = rng.normal(0, deviation, (2, PARAMETER_COUNT))
            totals = rng.normal(0, 600), *rng.lognormal([12, 13], 1.5)
            defense.ACCOUNT_HEADER.pack_into(account, 0, limiter.round_count, *totals)
        before, consensus = read_accounts(accounts), np.empty_like(own)
        mixer.mix_releases(consensus, own, encode_parameters(own), releases, TIME_SCALE_ROUNDS)
        decoded = np.array([QUANTIZER.decode_parameters(item.payload) for item in releases], float)
        pulls = (decoded - QUANTIZER.decode_parameters(encode_parameters(own))) / 7
        pulls /= defense.FLOW_UNIT
        shares = mixing_twin.compute_shares(row_counts, own, FIELD_SIZES)
        blocks = [slice(start, start + count) for start, count in QUANTIZER.blocks[:, :2]]
        expected, *expected_totals = mixing_twin.admit_pulls(
            pulls, *before, limiter.spreads[IS_PARAMETER], shares, tolerances, blocks
        )
        flows, *totals = read_accounts(accounts)
        np.testing.assert_allclose(flows - before[0], [expected, expected], atol=1.01)
        for values, expected_values in zip(totals, expected_totals, strict=True):
            np.testing.assert_allclose(values, expected_values, rtol=1e-3, atol=0.1)
        change = (flows - before[0])[0].sum(0) * defense.FLOW_UNIT
        np.testing.assert_allclose(consensus - own, change, atol=1e-5)
        limited_count += np.any(abs(expected - pulls) > 1)
    assert limited_count > 0


@pytest.mark.parametrize("half_period", [1, 7, 50, 120, 10_000])
@pytest.mark.parametrize("is_balanced", [False, True])
def test_logit_flow_of_common_rows_is_bounded_at_any_period(half_period, is_balanced):
    """Each of 12 fields has two common values, and the attacker swings those alone."""
    quantizer, spread = Quantizer([200] * 12), 0.1
    directions = np.tile([1, -1 if is_balanced else 1] + [0] * 198, 12).astype(np.float32)
    mixer = Mixer(quantizer, abs(directions))
    own, consensus = np.zeros((2, len(directions)), np.float32)
    own_payload = quantizer.encode_parameters(own, 0)
    honest = [create_release(slot, own_payload) for slot in range(5)]
    logit_flows = [0.0]
    for round_index in range(600):
        mixer.limiter.spreads[:] = spread / defense.FLOW_UNIT
        offsets = (-1) ** (round_index // half_period) * directions
        attack = create_release(5, quantizer.encode_parameters(offsets, round_index))
        mixer.mix_releases(consensus, own, own_payload, [*honest, attack], TIME_SCALE_ROUNDS)
        logit_flows.append(0.97 * logit_flows[-1] + consensus[::200].sum())
    # The peaks of single parameters alone would admit 12 * SHORT_PEAK = 96 spreads.
    assert 5 < np.abs(logit_flows).max() / spread < (40 if is_balanced else 20)


@pytest.mark.parametrize("window", [0, 1], ids=["short", "long"])
def test_link_outside_its_budgets_may_pull_back_but_not_further(window):
    """A muted link could never follow the median back, so an honest one would stay limited."""
    own, consensus = np.zeros((2, PARAMETER_COUNT), np.float32)
    for offset, expected in ((-0.7, -0.1), (0.7, 0.0)):
        mixer = create_mixer()
        releases = [create_release(slot, encode_parameters(own)) for slot in range(6)]
        get_flows(mixer.limiter.accounts[5])[window, IS_PARAMETER] = 3 / defense.FLOW_UNIT
        releases[5] = create_release(5, encode_parameters(own + offset))
        mixer.mix_releases(consensus, own, encode_parameters(own), releases, TIME_SCALE_ROUNDS)
        np.testing.assert_allclose(consensus[13:], expected, atol=0.02)


def test_least_recently_mixed_account_is_dropped():
    mixer, state = create_mixer(), np.zeros(PARAMETER_COUNT, np.float32)
    payload = encode_parameters(state)
    for slot in range(1, 40):
        releases = [create_release(0, payload), create_release(slot, payload)]
        mixer.mix_releases(state, state.copy(), payload, releases, TIME_SCALE_ROUNDS)
    assert set(mixer.limiter.accounts) == {0, *range(41 - defense.MAX_ACCOUNT_COUNT, 40)}


@pytest.mark.parametrize("noise", [0.01, 0.1, 0.5])
def test_honest_mixing_preserves_the_mean_and_reports_nobody(noise):
    network = Network(noise=noise)
    network.run_rounds(600)
    assert network.get_mean_error().std() < 0.25 * network.noise_sum.std()
    assert not network.get_limited_links()


@pytest.mark.parametrize(
    "forge_payload",
    [
        lambda release: b"\xff" * QUANTIZER.payload_bytes,
        lambda release: encode_parameters(release + 1),
    ],
    ids=["extreme", "offset"],
)
def test_broad_attack_is_bounded_and_reported(forge_payload):
    network = Network()
    network.run_rounds(600, forge_payload)
    # Without the limit, the offset alone would move the mean by about 20.
    assert abs(network.get_mean_error().mean()) < 0.5
    assert network.get_limited_links() == {(slot, 0) for slot in network.neighbors[0]}


def test_targeted_attack_is_bounded_and_reported():
    network = Network()
    offsets = np.where(np.arange(PARAMETER_COUNT) == 100, -30, 0)
    network.run_rounds(600, lambda release: encode_parameters(release + offsets))
    assert -3 < network.get_mean_error()[100] < 0
    assert network.get_limited_links() == {(slot, 0) for slot in network.neighbors[0]}


@pytest.mark.parametrize("absent_share", [0, 0.5])
def test_total_pull_has_a_fixed_bound_whatever_the_noise_or_reconnects(absent_share):
    """The honest neighbors agree with the learner, and the spread and tolerance are extreme."""
    rng, mixer = np.random.default_rng(0), create_mixer()
    own, total = np.zeros(PARAMETER_COUNT, np.float32), np.zeros(PARAMETER_COUNT)
    releases = [create_release(slot, encode_parameters(own)) for slot in range(5)]
    attack = create_release(5, b"\xff" * QUANTIZER.payload_bytes, tolerance=2.5)
    consensus, round_count = np.empty_like(own), 2_000
    for _ in range(round_count):
        mixer.limiter.spreads[:] = mixing_twin.MAX_FLOW
        present = releases + [attack] * (rng.random() >= absent_share)
        mixer.mix_releases(consensus, own, encode_parameters(own), present, TIME_SCALE_ROUNDS)
        total += consensus
    assert total.min() >= defense.MAX_OFFSET
    assert total.max() <= defense.MAX_OFFSET * (1 + 1.02 * round_count / MEMORY_ROUNDS)


@pytest.mark.parametrize("side_count", [1, 3, 12])
@pytest.mark.parametrize("seed", range(3))
def test_sides_of_a_partition_agree_again_without_noise(side_count, seed):
    network = Network(noise=0.0, seed=seed)
    network.run_rounds(150)
    network.states[:side_count] = network.rng.standard_normal(PARAMETER_COUNT)
    network.run_rounds(250)
    deviations = network.states - network.states.mean(0)
    assert abs(deviations[:, :13]).max() < 0.03  # the 8-bit fields
    assert deviations.std(1).max() < 0.1


@pytest.mark.parametrize("absent_round_count", [0, 300, 4_000], ids=["new", "brief", "long"])
@pytest.mark.parametrize(("seed", "are_own_limits_wide"), [(0, True), (7, True), (0, False)])
def test_links_of_a_noisy_member_are_not_limited_after_an_absence(
    absent_round_count, seed, are_own_limits_wide
):
    """Its own noise moves the median, which a link cannot follow while it is absent or limited.

    The product widens a noisy member's own limits. That alone passes, so one case omits it.
    """
    network = Network(member_count=12, seed=seed)
    network.noise = np.float32([[0.4]] + [[0.1]] * 11)
    rates = network.noise[:, 0].astype(float)
    network.tolerances[:] = [compute_tolerances(rates, np.ones(12), slot) for slot in range(12)]
    if not are_own_limits_wide:
        network.tolerances[:] = [4] + [1] * 11
    absent_slots = sorted(network.neighbors[0])[:2]
    if absent_round_count:
        network.run_rounds(1_000)
    for slot in absent_slots:
        network.neighbors[0].remove(slot)
        network.neighbors[slot].remove(0)
    network.run_rounds(absent_round_count or 1_000)
    for slot in absent_slots:
        network.neighbors[0].add(slot)
        network.neighbors[slot].add(0)
    network.run_rounds(200)
    limiter = network.mixers[0].limiter
    assert max(limiter.get_status(slot).limited_share for slot in network.neighbors[0]) < 0.1


def test_arbitrary_payloads_give_finite_results():
    rng, mixer = np.random.default_rng(0), create_mixer()
    state = np.zeros(PARAMETER_COUNT, np.float32)
    for _ in range(500):
        slots = rng.choice(40, rng.integers(0, 9), replace=False)
        releases = [create_release(slot, rng.bytes(QUANTIZER.payload_bytes)) for slot in slots]
        previous = state.copy()
        mixer.mix_releases(
            state, previous, encode_parameters(previous), releases, TIME_SCALE_ROUNDS
        )
        assert abs(state - previous).max() <= len(slots) * defense.MAX_OFFSET + 1e-3


@pytest.mark.parametrize(("honest_count", "attacker_count"), [(1, 1), (2, 1), (2, 2), (4, 2)])
def test_half_of_the_releases_cannot_choose_an_adopted_state(honest_count, attacker_count):
    payloads = [encode_parameters(np.full(PARAMETER_COUNT, 1.0))] * honest_count
    payloads += [b"\xff" * QUANTIZER.payload_bytes] * attacker_count
    state = np.zeros(PARAMETER_COUNT, np.float32)
    create_mixer().adopt_median(state, [create_release(*item) for item in enumerate(payloads)])
    np.testing.assert_allclose(state, 1.0, atol=0.2)


@pytest.mark.parametrize(("rate", "noise_multiplier"), [(0, 1e6), (1e7, 1e-3), (1e7, 1.5)])
def test_declared_values_change_the_tolerance_by_a_bounded_factor(rate, noise_multiplier):
    rates, noise_multipliers = np.full(600, 1_500.0), np.full(600, 1.5)
    rates[0], noise_multipliers[0] = rate, noise_multiplier
    tolerances = compute_tolerances(rates, noise_multipliers, 1)
    assert 1 <= tolerances.min() <= tolerances.max() < 7

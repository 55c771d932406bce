from tests.simulation.update_spread import Revocation, simulate_spread


def test_revocation_takes_effect_despite_dishonest_and_silent_members(tmp_path):
    revocation = Revocation(tmp_path, 300, seed=0)
    revocation.verification_s = revocation.reload_s = 2.0
    assert simulate_spread(revocation, seed=0).max() < 60

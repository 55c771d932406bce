import pytest

from meshwell.config import ConfigError
from meshwell.config.member import check_privacy_settings


@pytest.mark.parametrize(("epsilon", "delta"), [(20, 1e-30), (100, 1e-12), (1_000, 1e-9)])
def test_delta_beyond_the_tails_of_the_sampler_is_refused(epsilon, delta):
    with pytest.raises(ConfigError, match="tails are too short"):
        check_privacy_settings(epsilon, delta, None)


@pytest.mark.parametrize(("epsilon", "delta"), [(0.5, 1e-9), (8, 1e-9), (4, 1e-11)])
def test_usual_caps_are_accepted(epsilon, delta):
    assert check_privacy_settings(epsilon, delta, None) is None

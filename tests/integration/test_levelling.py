"""The soak's levelling check."""

from collections.abc import Callable

import pytest

from scenarios.levelling import Quantity, check_levelling

DURATION_S = 3600


@pytest.mark.parametrize(
    ("get_value", "is_level"),
    [
        pytest.param(lambda elapsed_s: min(elapsed_s, 1000), True, id="warm-up"),
        pytest.param(lambda elapsed_s: 1000 + elapsed_s % 200, True, id="periodic"),
        pytest.param(lambda elapsed_s: 1000 + elapsed_s / 30, False, id="steady leak"),
        pytest.param(lambda elapsed_s: 100 + elapsed_s // 200, False, id="leak at each fault"),
    ],
)
def test_only_lasting_growth_fails(get_value: Callable[[int], float], is_level: bool) -> None:
    series = [(elapsed_s, get_value(elapsed_s)) for elapsed_s in range(0, DURATION_S, 10)]
    [check] = check_levelling(Quantity("size", 3, {"node 1": series}), DURATION_S)
    assert check.has_passed == is_level

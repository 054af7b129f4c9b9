"""A user's rates count only the days with activity."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.rows import compute_offsets
from coengage.graph import influence

DAY_MS, NOW_MS = 86_400_000, 1_800_000_000_000


def compute_last_user_influence(times):
    """The user has another item in each event, and follows 100 users with one event."""
    offsets = compute_offsets([1] * 100 + [len(times)])
    return influence.compute_influence(offsets, offsets, np.array([NOW_MS] * 100 + sorted(times, reverse=True)))[-1]


@pytest.mark.parametrize("quiet_days", [[], [365], range(1, 365), [-0.9, 100]])
def test_quiet_days_give_a_crawler_no_influence(quiet_days):
    times = [NOW_MS - 1000 * index for index in range(10_000)] + [NOW_MS - int(day * DAY_MS) for day in quiet_days]
    assert compute_last_user_influence(times) == 0


def test_steady_user_with_as_many_items_has_full_influence():
    assert compute_last_user_influence([NOW_MS - index * DAY_MS // 500 for index in range(10_000)]) == 1


@given(st.lists(st.lists(st.integers(0, 12), min_size=1)))
def test_active_days_agree_with_plain_python(users):
    expected_counts, times = [], []
    for quarter_days in users:
        times += sorted((value * DAY_MS // 4 for value in quarter_days), reverse=True)
        remaining, counts = [value for value in quarter_days if value], []
        while remaining:
            earlier = [value for value in remaining if value <= max(remaining) - 4]
            remaining, counts = earlier, [*counts, len(remaining) - len(earlier)]
        expected_counts.append(sum(counts) ** 2 / sum(count**2 for count in counts) if counts else 1)
    counts = influence.count_active_days(compute_offsets(list(map(len, users))), np.array(times, np.int64))
    assert counts.tolist() == pytest.approx(expected_counts)

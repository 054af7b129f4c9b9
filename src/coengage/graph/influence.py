"""How much a user's events count in other users' candidates."""

import numpy as np
from numpy.typing import NDArray

from coengage.jit.casts import to_float32
from coengage.jit.compile import compile_kernel
from coengage.jit.intrinsics import compile_inline

_DAY_MS = 86_400_000
# A rate's limit is the larger of its minimum and _LIMIT_FACTOR times the users' 95th percentile.
_LIMIT_FACTOR = 4
_MIN_DAILY_ITEM_LIMIT = 1500
_MIN_DAILY_REPETITION_LIMIT = 8
_MIN_DAILY_EVENT_LIMIT = 100  # Repetitions count only above this rate.
_BOT_EXCESS = 3.0  # The multiple of a limit at which influence reaches 0.
_ESTABLISHED_DEGREE_SHARE = 1 / 3  # Of the mean degree of the users with several items.
_MAX_ESTABLISHED_DEGREE = 16
MIN_EARNED_FACTOR = 1 / 8  # A new account weighs at least the square of this.
_ENGAGERS_PER_REQUIRED_ITEM = 16


def _compute_excess(rates: NDArray[np.float64], min_limit: float) -> NDArray[np.float64]:
    return rates / max(_LIMIT_FACTOR * float(np.quantile(rates, 0.95)), min_limit)


@compile_kernel()
def count_active_days(offsets: NDArray[np.int64], times: NDArray[np.int64]) -> NDArray[np.float64]:
    """Return each user's event count divided by that of the day of an average event, so quiet days count little.

    A user's `times` descend. A day is the 24 hours up to the newest event that is in no later day.
    """
    day_counts = np.ones(len(offsets) - 1)
    for user in range(len(day_counts)):
        row, end, squared_sum = offsets[user], offsets[user + 1], 0.0
        while row < end and times[row] > 0:
            first_row = row
            while row < end and times[row] > max(times[first_row] - _DAY_MS, 0):
                row += 1
            squared_sum += float(row - first_row) ** 2
        if squared_sum:
            day_counts[user] = float(row - offsets[user]) ** 2 / squared_sum
    return day_counts


def compute_influence(
    offsets: NDArray[np.int64], event_offsets: NDArray[np.int64], event_times: NDArray[np.int64]
) -> NDArray[np.float64]:
    """Return each user's factor in [0, 1], which falls to 0 for crawlers and click fraud.

    `offsets` delimits each user's distinct items, and `event_offsets` each user's `event_times`, newest first. Only
    rates per active day count, so neither event weights nor the length of a history change the factor.
    """
    if len(event_times) == 0:
        return np.ones(0)
    starts = event_offsets[:-1]
    known_counts = np.add.reduceat(event_times > 0, starts, dtype=np.int64)
    last_times, first_times = event_times[starts], event_times[starts + np.maximum(known_counts - 1, 0)]
    days = ((last_times - first_times) / _DAY_MS).clip(1, count_active_days(event_offsets, event_times))
    degrees, daily_events = np.diff(offsets), np.diff(event_offsets) / days
    crawling = _compute_excess(degrees / days, _MIN_DAILY_ITEM_LIMIT)
    repetition = _compute_excess(daily_events / degrees, _MIN_DAILY_REPETITION_LIMIT)
    excess = np.maximum(crawling, np.minimum(repetition, daily_events / _MIN_DAILY_EVENT_LIMIT))
    return np.square(np.interp(excess, [1, _BOT_EXCESS], [1, 0]))


def get_established_degree(pair_count: int, user_count: int, single_item_user_count: int) -> int:
    """Return the degree from which a user's co-engagements have their full weight for every item."""
    mean_degree = (pair_count - single_item_user_count) / max(user_count - single_item_user_count, 1)
    return min(max(round(_ESTABLISHED_DEGREE_SHARE * mean_degree), 1), _MAX_ESTABLISHED_DEGREE)


def compute_trend_weights(degrees: NDArray[np.int64]) -> NDArray[np.float32]:
    """Return each user's weight in the trending counts, as a server has it. The users are a random sample of all."""
    established_degree = get_established_degree(int(degrees.sum()), len(degrees), int(np.sum(degrees == 1)))
    return np.square((degrees / established_degree).clip(MIN_EARNED_FACTOR, 1), dtype=np.float32)


@compile_inline
def compute_earned_influence(user_degree: int, item_degree: int, established_degree: int) -> float:
    """Return a user's factor in (0, 1] in an item's I-I edges. A more popular item requires a longer history.

    Without this factor, `user_exponent` would give the newest accounts the most weight.
    """
    required_count = min(item_degree, _ENGAGERS_PER_REQUIRED_ITEM * established_degree)
    share = min(to_float32(_ENGAGERS_PER_REQUIRED_ITEM * user_degree) / to_float32(required_count), to_float32(1))
    return share * share * share

"""Finds where a log starts to record recommendations instead of users' own choices.

See journal/decisions/ranking/feedback-loop.md.

Recall on such traffic rewards the ranking that produced it, so tuning on it amplifies that ranking's faults.
"""

import numpy as np

from coengage.graph.aggregation import Histories

_MIN_WINDOW_LENGTH = 4000
_MAX_WINDOW_COUNT = 64
_EARLIER_WINDOW_COUNT = 4
_MIN_JUMP_FACTOR = 4  # Growth and seasons stayed below 2 on five public logs, and a simulated feed reached 14.


def find_feedback_start(histories: Histories) -> int | None:
    """Return the time in Unix milliseconds from which users abruptly and lastingly repeat each other's transitions.

    A transition is a pair of consecutive items of one user. A recommender leads many users along the same ones.
    """
    times, items = histories.timestamps, histories.items.astype(np.uint64)
    has_previous = np.append((times[:-1] > times[1:]) & (times[1:] > 0), False)
    has_previous[histories.offsets[1:] - 1] = False
    entries = np.flatnonzero(has_previous)
    window_count = min(len(entries) // _MIN_WINDOW_LENGTH, _MAX_WINDOW_COUNT)
    windows = np.array_split(entries[np.argsort(times[entries], kind="stable")], max(window_count, 1))
    repeat_counts = [np.sum(np.diff(np.sort(items[window + 1] << 32 | items[window])) == 0) for window in windows]
    for index in range(_EARLIER_WINDOW_COUNT, window_count - 1):  # The change may lie anywhere within window `index`.
        earlier_count = max(repeat_counts[index - _EARLIER_WINDOW_COUNT : index])
        if min(repeat_counts[index + 1 :]) > _MIN_JUMP_FACTOR * (earlier_count + 1):
            return int(times[windows[index][0]])
    return None

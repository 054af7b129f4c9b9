"""Decides which task attempts start on which workers. No I/O or clocks."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

_SLOW_FACTOR = 1.5  # An attempt is slow after this multiple of the stage's median duration, plus the grace period.
_GRACE_SECONDS = 0.5
_SLOW_SECONDS_WITHOUT_MEDIAN = 20.0
_MAX_CONCURRENT_ATTEMPTS = 2


@dataclass(frozen=True)
class Attempt:
    index: int
    worker: str
    started_at: float


def plan_attempts(
    unfinished: Collection[int],
    running: Collection[Attempt],
    free_threads: Mapping[str, int],
    durations: Sequence[float],
    penalties: Mapping[str, int],
    now: float,
) -> list[Attempt]:
    """Return attempts for the tasks that run on no responsive worker, then duplicates of slow tasks.

    `free_threads` has an entry for each responsive worker. Workers with fewer `penalties` are preferred.
    """
    attempts_by_index = defaultdict(list)
    for attempt in running:
        if attempt.worker in free_threads:
            attempts_by_index[attempt.index].append(attempt)
    slow_seconds = _SLOW_SECONDS_WITHOUT_MEDIAN
    if durations:
        slow_seconds = _SLOW_FACTOR * statistics.median(durations) + _GRACE_SECONDS
    available = +Counter(free_threads)
    planned = []
    for index in sorted(unfinished, key=lambda index: (len(attempts_by_index[index]), index)):
        attempts = attempts_by_index[index]
        workers = available.keys() - {attempt.worker for attempt in attempts}
        is_slow = all(now - attempt.started_at > slow_seconds for attempt in attempts)
        if workers and is_slow and len(attempts) < _MAX_CONCURRENT_ATTEMPTS:
            worker = min(workers, key=lambda worker: (penalties.get(worker, 0), -available[worker], worker))
            available -= Counter([worker])
            planned.append(Attempt(index, worker, now))
    return planned

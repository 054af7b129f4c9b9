"""Decides which task attempts start on which workers. No I/O or clocks."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

_SLOW_FACTOR = 1.5  # An attempt is slow after this multiple of the stage's median duration, plus the grace period.
_GRACE_SECONDS = 0.5
_SLOW_SECONDS_WITHOUT_MEDIAN = 20.0
_MAX_CONCURRENT_ATTEMPTS = 2
_STRAGGLER_FACTOR = 4  # Like _SLOW_FACTOR, for quarantining the attempt's worker.
_QUARANTINE_SECONDS = 60.0  # For each straggling attempt of the worker in this build.
_WORKERS_PER_QUARANTINED = 16
_MIN_HEALTHY_WORKERS = 2


@dataclass(frozen=True)
class Attempt:
    index: int
    worker: str
    started_at: float


@dataclass
class Quarantine:
    """Tracks slow workers. They get no tasks or copies and are read last, because every task would wait for them."""

    _stragglers: dict[str, dict[Attempt, float]] = field(default_factory=lambda: defaultdict(dict))

    def add_straggler(self, attempt: Attempt, now: float) -> None:
        self._stragglers[attempt.worker].setdefault(attempt, now)

    def observe_attempts(self, running: Collection[Attempt], durations: Sequence[float], now: float) -> None:
        max_seconds = _STRAGGLER_FACTOR * statistics.median(durations or [math.inf]) + _GRACE_SECONDS
        for attempt in running:
            if now - attempt.started_at > max_seconds:
                self.add_straggler(attempt, now)

    def select_healthy(self, workers: Collection[str], now: float) -> list[str]:
        """Return `workers` without the slowest few, so that a wrong suspicion costs little."""
        counts = Counter(
            {
                worker: len(times)
                for worker, times in self._stragglers.items()
                if worker in workers and now < max(times.values()) + _QUARANTINE_SECONDS * len(times)
            }
        )
        limit = math.ceil((len(workers) - _MIN_HEALTHY_WORKERS) / _WORKERS_PER_QUARANTINED)
        return [worker for worker in workers if worker not in dict(counts.most_common(limit))]


def plan_attempts(
    unfinished: Collection[int],
    running: Collection[Attempt],
    free_threads: Mapping[str, int],
    durations: Sequence[float],
    penalties: Mapping[str, int],
    now: float,
    home_workers: Sequence[str],
) -> list[Attempt]:
    """Return attempts for the tasks that run on no responsive worker, then duplicates of slow tasks.

    `free_threads` has an entry for each responsive worker. Workers with fewer `penalties` are preferred.
    Task `i` runs on `home_workers[i % len(home_workers)]`, which has its partition's files, unless another is idle.
    """
    attempts_by_index = defaultdict(list)
    for attempt in running:
        if attempt.worker in free_threads:
            attempts_by_index[attempt.index].append(attempt)
    slow_seconds = _SLOW_SECONDS_WITHOUT_MEDIAN
    if durations:
        slow_seconds = _SLOW_FACTOR * statistics.median(durations) + _GRACE_SECONDS
    queues = defaultdict(list)
    for index in sorted(unfinished, reverse=True):
        if not attempts_by_index[index]:
            queues[home_workers[index % len(home_workers)]].append(index)
    available = +Counter(free_threads)
    planned = []

    def add_attempt(index: int, workers: Collection[str]) -> None:
        nonlocal available
        worker = min(workers, key=lambda worker: (penalties.get(worker, 0), -available[worker], worker))
        available -= Counter([worker])
        planned.append(Attempt(index, worker, now))

    for worker, queue in queues.items():
        while queue and worker in available and not penalties.get(worker):
            add_attempt(queue.pop(), [worker])
    while available and (queue := max(queues.values(), key=len, default=[])):
        add_attempt(queue.pop(), available)
    for index in sorted(unfinished):
        attempts = attempts_by_index[index]
        is_slow = all(now - attempt.started_at > slow_seconds for attempt in attempts)
        workers = available.keys() - {attempt.worker for attempt in attempts}
        if workers and is_slow and 0 < len(attempts) < _MAX_CONCURRENT_ATTEMPTS:
            add_attempt(index, workers)
    return planned

"""Decides which task attempts start on which workers. No I/O or clocks."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

_SLOW_FACTOR = 1.5  # An attempt is slow after this multiple of the stage's median duration, plus the grace period.
_GRACE_SECONDS = 0.5
_SLOW_SECONDS_WITHOUT_MEDIAN = 20.0
_SLOW_SECONDS_OF_SINGLE_TASK = 5.0  # Its stage never has a median, and one duplicate costs little.
_MAX_CONCURRENT_ATTEMPTS = 2
_STRAGGLER_FACTOR = 4  # Like _SLOW_FACTOR, for quarantining the attempt's worker.
_OVERTAKEN_FACTOR = 2  # Like _STRAGGLER_FACTOR, once a duplicate has finished.
_ATTEMPTS_PER_RELEASE = 8  # A worker that sends slowly may still finish its own tasks in time.
_WORKERS_PER_QUARANTINED = _WORKERS_PER_RESERVED = 16
_LONE_TASK_SHARE = 0.5  # Of its usual duration, for a task that shares its worker's link and cores with no other.


@dataclass(frozen=True)
class Attempt:
    index: int
    worker: str
    started_at: float
    is_only_task: bool = False  # Of its stage.


@dataclass
class Quarantine:
    """Tracks slow workers. They get no copies, are read last, and no stage waits for their attempts."""

    _suspicions: Counter[str] = field(default_factory=Counter)
    _release_counts: Counter[str] = field(default_factory=Counter)
    _timely_counts: Counter[str] = field(default_factory=Counter)  # Attempts that were not slow, while suspected.

    def observe_overtaking(self, attempt: Attempt, durations: Sequence[float], now: float) -> None:
        """A later duplicate has finished before `attempt`, which may be cancelled before it counts as a straggler."""
        if now - attempt.started_at > _OVERTAKEN_FACTOR * statistics.median(durations) + _GRACE_SECONDS:
            self._suspicions[attempt.worker] += 1

    def observe_attempts(self, running: Collection[Attempt], durations: Sequence[float], now: float) -> None:
        max_seconds = _STRAGGLER_FACTOR * statistics.median(durations or [math.inf]) + _GRACE_SECONDS
        self._suspicions.update(attempt.worker for attempt in running if now - attempt.started_at > max_seconds)

    def observe_result(self, attempt: Attempt, durations: Sequence[float], now: float) -> None:
        """Release the worker after an attempt that was not slow, or after several if it was released before."""
        worker, max_seconds = attempt.worker, _SLOW_FACTOR * statistics.median(durations or [math.inf])
        if worker in self._suspicions and now - attempt.started_at <= max_seconds:
            self._timely_counts[worker] += 1
            if self._timely_counts[worker] > _ATTEMPTS_PER_RELEASE * self._release_counts[worker]:
                self._release_counts[worker] += 1
                del self._suspicions[worker], self._timely_counts[worker]

    def select_healthy(self, workers: Collection[str], faulty_workers: Collection[str] = ()) -> list[str]:
        """Return `workers` without the most suspected few, so that a wrong suspicion costs little."""
        counts = Counter({worker: count for worker, count in self._suspicions.items() if worker in workers})
        counts.update({worker: counts.total() + 1 for worker in faulty_workers if worker in workers})
        # One more than the share, so that a wrong suspicion does not displace a right one, but always a minority.
        limit = min(math.ceil(len(workers) / _WORKERS_PER_QUARANTINED) + 1, (len(workers) - 1) // 2)
        quarantined = dict(counts.most_common(limit))
        return [worker for worker in workers if worker not in quarantined]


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
    slow_seconds = _SLOW_SECONDS_WITHOUT_MEDIAN if len(unfinished) > 1 else _SLOW_SECONDS_OF_SINGLE_TASK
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


def select_reserved_workers(attempts: Collection[Attempt], worker_count: int) -> set[str]:
    """Return the few workers that get no further task, so that a stage's only task has their link and cores."""
    workers = {attempt.worker for attempt in attempts if attempt.is_only_task}
    return workers if len(workers) * _WORKERS_PER_RESERVED <= worker_count else set()


def plan_last_duplicates(
    running: Collection[Attempt], idle_workers: Mapping[str, int], finished: Sequence[tuple[str, float]], now: float
) -> list[Attempt]:
    """Give each of `idle_workers`, which have no attempt, a duplicate that is expected to end before its original.

    Their values are their thread counts. `finished` has the worker and the duration of each of the stage's results.
    """
    durations = defaultdict(list)
    for worker, seconds in finished:
        durations[worker].append(seconds)
    usual_seconds = {worker: statistics.median(values) for worker, values in durations.items()}
    median_seconds = statistics.median(seconds for _, seconds in finished)
    attempt_counts = Counter(attempt.index for attempt in running)
    end_times = [
        (attempt.started_at + usual_seconds.get(attempt.worker, median_seconds), attempt.index)
        for attempt in running
        if attempt_counts[attempt.index] == 1
    ]
    offers = [
        (now + usual_seconds.get(worker, median_seconds) * max(1 / count, _LONE_TASK_SHARE), worker)
        for worker, count in idle_workers.items()
    ]
    pairs = zip(sorted(end_times, reverse=True), sorted(offers), strict=False)
    return [Attempt(index, worker, now) for (end, index), (new_end, worker) in pairs if new_end + _GRACE_SECONDS < end]

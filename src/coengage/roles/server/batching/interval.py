"""Decides the interval between batches. See journal/decisions/requests/request-batching.md."""

import math
import time
from collections.abc import Callable

_MIN_INTERVAL = 0.002  # Half of it is the resolution of the event loop's timers.
_PROBE_PERIOD = 0.1
_MIN_EXPECTED_BATCH_SIZE = 6
# One interval has few arrivals, and a client that reuses its newest idle connection sends to a server's processes in
# turns. So a process judges the arrivals at all processes, over several intervals.
# See journal/measurements/requests/process-scaling.md.
_DECAY = 0.8
ARRIVAL_SUMS_BYTES = 16  # Per process.
# Observing an interval takes a second wakeup, which is a large part of a small batch's cost.
_UNOBSERVED_INTERVAL_COUNT = 3
_MAX_UNOBSERVED_BATCH_SIZE = 160
_MAX_IDLE_SHARE = 0.3
_BATCH_SECONDS = 0.0005  # An upper estimate of the fixed cost of a batch.


def _needs_longer_interval(interval: float, utilization: float) -> bool:
    """Twice the interval doubles the latency, so it must add at least a third to the idle time of a busy process."""
    return 1 - utilization < min(_MAX_IDLE_SHARE, 3 * _BATCH_SECONDS / (2 * interval))


class BatchInterval:
    """Keeps an interval only while requests continue to arrive throughout it.

    The arrival rate alone can't decide that: clients that wait for each response before they send
    the next request reach a high rate too, and waiting only slows them down.
    """

    def __init__(
        self,
        max_interval: float,
        arrival_sums: "memoryview[float] | None" = None,
        process_index: int = 0,
        read_cpu_time: Callable[[], float] = time.thread_time,
    ) -> None:
        """`arrival_sums` is shared, and has each process's observed and expected number of late arrivals."""
        self._sums, self._column = arrival_sums or [0.0, 0.0], 2 * process_index
        self._set_target(0.0)
        self._max_interval = self._configured_max_interval = max_interval
        self._read_cpu_time = read_cpu_time
        self._period_start = self._period_cpu_time = self._utilization_limit = 0.0
        self._request_count = self._unobserved_count = 0
        self._has_concurrency = False

    @property
    def seconds(self) -> float:
        """The maximum divided by a power of two, so that servers' batches coincide, or 0 for no waiting."""
        if not self._target:
            return 0.0
        return self._max_interval / 2 ** max(0, math.ceil(math.log2(self._max_interval / self._target)))

    def set_limit(self, seconds: float) -> None:
        """Limit the interval to `seconds`, unless the CPU utilization needs a longer one."""
        self._max_interval = min(max(seconds, self._utilization_limit), self._configured_max_interval)

    def observe_interval(self, count: int, late_count: int, late_share: float, is_full: bool) -> None:
        """Adapt to `count` arrivals, `late_count` of them in the last `late_share` of the interval.

        `is_full` means that a longer interval could not have given a more efficient batch.
        """
        sums, column = self._sums, self._column
        sums[column] = _DECAY * sums[column] + late_count
        sums[column + 1] = _DECAY * sums[column + 1] + count * late_share
        late_sum, expected_sum = sum(sums[::2]), sum(sums[1::2])
        if (count == 0 and sums[column + 1] < 1) or late_sum < expected_sum / 4 - 0.1:
            factor = 0.5
        elif is_full or late_sum < expected_sum * 2 / 3 - 1:
            factor = 0.8
        else:
            factor = 1.25
        target = min(self._target * factor, 2 * self._max_interval)  # The margin absorbs random decreases.
        self._set_target(target if target >= _MIN_INTERVAL else 0.0)
        is_stable = target == 2 * self._max_interval and count <= _MAX_UNOBSERVED_BATCH_SIZE
        self._unobserved_count = _UNOBSERVED_INTERVAL_COUNT * is_stable

    def start_interval(self) -> bool:
        """Return whether `observe_interval` must be called at its end."""
        self._unobserved_count -= 1
        return self._unobserved_count < 0

    def _set_target(self, target: float) -> None:
        self._target = target
        if not target:
            self._sums[self._column] = self._sums[self._column + 1] = 0.0

    def observe_arrivals(self, count: int, has_concurrency: bool) -> None:
        self._request_count += count
        self._has_concurrency |= has_concurrency

    def observe_batch(self, now: float, size: int, overlaps_previous: bool) -> None:
        """Periodically try an interval, if requests overlap and are frequent enough to gain from it."""
        self.observe_arrivals(size, overlaps_previous or size > 1)
        if (elapsed := now - self._period_start) < _PROBE_PERIOD:
            return
        self._observe_utilization(elapsed)
        target = _MIN_EXPECTED_BATCH_SIZE * elapsed / self._request_count
        if not self._target and self._has_concurrency and max(target, _MIN_INTERVAL) <= self._max_interval:
            self._set_target(max(target, 2 * _MIN_INTERVAL))
        self._period_start, self._request_count, self._has_concurrency = now, 0, False

    def _observe_utilization(self, elapsed: float) -> None:
        cpu_time = self._read_cpu_time()
        utilization, self._period_cpu_time = (cpu_time - self._period_cpu_time) / elapsed, cpu_time
        if _needs_longer_interval(self._max_interval, utilization):
            self._utilization_limit = min(2 * self._max_interval, self._configured_max_interval)
        elif not _needs_longer_interval(self._max_interval / 2, utilization + _BATCH_SECONDS / self._max_interval):
            self._utilization_limit /= 2

"""The time after which a shard read is repeated on another replica.

See journal/measurements/requests/network-tail.md.
"""

import math

MIN_HEDGE_DELAY = 0.004
MAX_HEDGE_DELAY = 0.25
_INITIAL_HEDGE_DELAY = 0.02
_HEDGED_SHARE = 0.05
_STEP, _MAX_STEP_COUNT = 0.02, 32


class HedgeDelay:
    """A running estimate of the latency that _HEDGED_SHARE of a process's reads exceed."""

    def __init__(self) -> None:
        self.seconds = _INITIAL_HEDGE_DELAY

    def observe_latency(self, latency: float) -> None:
        self.observe_replies(1, latency > self.seconds)

    def observe_replies(self, count: int, late_count: int) -> None:
        """`late_count` of `count` replies took longer than `seconds`."""
        factor = math.exp(_STEP * min(count, _MAX_STEP_COUNT) * (late_count / count - _HEDGED_SHARE))
        self.seconds = min(max(self.seconds * factor, MIN_HEDGE_DELAY), MAX_HEDGE_DELAY)

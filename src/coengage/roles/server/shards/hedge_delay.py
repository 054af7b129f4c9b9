"""The time after which a shard read is repeated on another replica.

See journal/measurements/requests/network-tail.md.
"""

MIN_HEDGE_DELAY = 0.004
MAX_HEDGE_DELAY = 0.25
_INITIAL_HEDGE_DELAY = 0.02
_HEDGED_SHARE = 0.05
_STEP = 0.02


class HedgeDelay:
    """A running estimate of the latency that _HEDGED_SHARE of a process's reads exceed."""

    def __init__(self) -> None:
        self.seconds = _INITIAL_HEDGE_DELAY

    def observe_latency(self, latency: float) -> None:
        if latency > self.seconds:
            self.seconds = min(self.seconds * (1 + _STEP * (1 - _HEDGED_SHARE)), MAX_HEDGE_DELAY)
        elif self.seconds > MIN_HEDGE_DELAY:
            self.seconds *= 1 - _STEP * _HEDGED_SHARE

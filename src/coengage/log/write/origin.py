"""What orders a write among the others. See journal/decisions/log/write-order.md."""

from dataclasses import dataclass, field

from coengage.core.clock import read_clock

# Writes are concurrent if the bounds of their arrival times overlap, but not if they may be this far apart.
CONCURRENCY_SECONDS = 0.3


@dataclass(slots=True)
class WriteOrigin:
    received_at: float = field(default_factory=read_clock)  # When the request reached this host.
    write_id: str = ""  # All copies of a request have the same. See write_ids.py.
    concurrency_seconds: float = CONCURRENCY_SECONDS  # It must not follow a write that may be this much later.
    call_time_ms: int = 0  # The cluster's time at the start of the client's call, if the client has sent it.
    path: str = ""  # Of the request. One with another path is no copy.
    arrival_ms: int = 0  # The cluster's time of `received_at`, if the server has made that the default timestamp.

    @property
    def min_received_at(self) -> float:
        """The lower bound of the arrival, of which `received_at` is the upper bound."""
        return self.received_at + self.concurrency_seconds - CONCURRENCY_SECONDS


class SettledWritesError(Exception):
    """Some writes of a commit must be left out of it."""

    def __init__(self, outcomes: dict[int, int | Exception]) -> None:
        self.outcomes = outcomes  # By the index of a write: the offset of its saved copy, or its refusal.

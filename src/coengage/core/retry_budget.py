"""Limits the load that retries and hedges add to overloaded servers. See journal/decisions/clients/client.md."""

import math

RETRIES_PER_READ = 0.1
DECAY_SECONDS = 20.0  # The unused balance covers a burst of RETRIES_PER_READ * DECAY_SECONDS seconds of reads.
RESERVED_RETRY_COUNT = 100  # For a new or idle client.
_NEARLY_SPENT_COUNT = 10


class RetryBudget:
    def __init__(self) -> None:
        self._balance = self._updated_at = 0.0

    @property
    def is_nearly_spent(self) -> bool:
        return self._balance < -RESERVED_RETRY_COUNT + _NEARLY_SPENT_COUNT

    def record_read(self, now: float, count: int = 1) -> None:
        self._balance = self._balance * math.exp((self._updated_at - now) / DECAY_SECONDS) + count * RETRIES_PER_READ
        self._updated_at = now

    def acquire_retry(self) -> bool:
        """Return whether a retry is allowed, and if so charge it."""
        is_allowed = self._balance > -RESERVED_RETRY_COUNT
        self._balance -= is_allowed
        return is_allowed

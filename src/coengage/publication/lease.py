"""A server's side of the version switch: a state machine without I/O or clocks.

While a server holds a lease, the controller commits no version (controller/switch.py). Without
a lease, a request waits for a read of the publication that is sent after the request arrived.
"""

from collections.abc import Mapping
from typing import Generic, TypeVar

from coengage.publication.records import ShardLoadState, Snapshot
from coengage.publication.switch import LEASE_SECONDS

Waiter = TypeVar("Waiter")

NO_LEASE = float("-inf")


class VersionLease(Generic[Waiter]):
    """The lease of one server process. Reads must be linearizable, and must not overlap."""

    def __init__(self, instance: str) -> None:
        self.deadline = NO_LEASE
        self.acknowledged_version = 0  # Report it only after `deadline` has taken effect.
        self.waiters: list[Waiter] = []  # The requests that wait for the next read.
        self._instance = instance
        self._current_version = 0
        self._sent_at = NO_LEASE

    def start_read(self, now: float) -> list[Waiter]:
        """Record that a read is about to be sent, and return the waiters that its result confirms."""
        self._sent_at = now
        waiters, self.waiters = self.waiters, []
        return waiters

    def finish_read(self, snapshot: Snapshot) -> None:
        publication = snapshot.publication
        self._current_version = publication.current.version if publication.current else 0
        # The controller waits only for the servers that have a report.
        is_granted = self._instance in snapshot.reports and not publication.switching
        self.deadline = self._sent_at + LEASE_SECONDS if is_granted else NO_LEASE
        if publication.switching and publication.pending:
            self.acknowledged_version = publication.pending.version

    def take_leased_waiters(self, now: float) -> list[Waiter]:
        """Return the waiters that need no further read, because the last one has granted a lease that still lasts."""
        leased = self.waiters[:] if now < self.deadline else []
        del self.waiters[: len(leased)]
        return leased

    def get_serving_version(self, load_states: Mapping[int, ShardLoadState]) -> int:
        """Return the version to answer from, or 0 if the current version is not ready in `load_states`."""
        load_state = load_states.get(self._current_version)
        return self._current_version if load_state and load_state.phase == "ready" else 0

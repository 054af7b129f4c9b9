"""The conditions that order a transaction among other writes."""

from abc import ABC, abstractmethod
from collections.abc import Sequence

from coengage.etcd.client import Compare, Operation
from coengage.log.format.segment import Segment


class CommitCheck(ABC):
    @abstractmethod
    def get_conditions(self) -> list[Compare]: ...

    def revise_segment(self, segment: Segment) -> Segment:
        """Return the descriptor for the next transaction."""
        return segment

    def create_operations(self, segment: Segment | None) -> list[Operation]:
        """This precedes `get_conditions`. `segment` has its name and time, or is None for a command."""
        return []

    @abstractmethod
    async def refresh_conditions(self) -> bool:
        """Make the conditions hold again, or raise SettledWritesError. Return False if they already held."""


def collect_conditions(checks: Sequence[CommitCheck]) -> list[Compare]:
    return [condition for check in checks for condition in check.get_conditions()]


def collect_operations(checks: Sequence[CommitCheck], segment: Segment | None) -> list[Operation]:
    return [operation for check in checks for operation in check.create_operations(segment)]


async def refresh_checks(checks: Sequence[CommitCheck]) -> bool:
    """Follows a rejected transaction. Return whether `checks` explain that, so that it can be repeated."""
    return any([await check.refresh_conditions() for check in checks])

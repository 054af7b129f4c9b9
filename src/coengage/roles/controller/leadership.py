"""Leader election among controllers, and transactions that only the leader can apply."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from typing import NoReturn

from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, Delete, EtcdClient, Put, Range
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.publication.store import LEADER_KEY, encode_record
from coengage.transport.cluster_clock import ClusterClock

LEADER_TTL_SECONDS = 5
RENEWAL_INTERVAL = 1.0


class LeadershipLostError(Exception):
    """Another controller may lead now."""


@dataclass(frozen=True)
class Leadership:
    """One term. Safety rests on `leader_condition`, never on the lease's timing."""

    etcd: EtcdClient
    lease: int
    leader_condition: Compare

    async def write(self, operations: Sequence[Put | Delete], compares: Sequence[Compare] = ()) -> bool:
        """Apply `operations` if this term lasts and `compares` hold. Return whether the last attempt did."""
        return (await self.etcd.txn([self.leader_condition, *compares], operations, idempotent=True)).succeeded

    async def renew_lease(self) -> NoReturn:
        """Renew the lease until it is lost. An etcd outage alone doesn't end the term, or its build."""
        while True:
            await asyncio.sleep(get_aligned_delay(RENEWAL_INTERVAL))
            with contextlib.suppress(UnavailableError):
                if not await self.etcd.renew_lease(self.lease):
                    raise LeadershipLostError(f"lease={self.lease} expired")


@contextlib.asynccontextmanager
async def acquire_leadership(
    etcd: EtcdClient, name: str, clock: ClusterClock | None = None
) -> AsyncIterator[Leadership]:
    """Wait until no controller leads, and start a term. Raises LeadershipLostError if another one is first.

    A leader needs `clock`, and so a majority of the storage nodes, whereas etcd is reachable through one.
    """
    while await etcd.get(LEADER_KEY):
        await asyncio.sleep(RENEWAL_INTERVAL)
    if clock:
        await clock.read_time()
    lease = await etcd.grant_lease(LEADER_TTL_SECONDS)
    try:
        is_vacant = Compare(LEADER_KEY, "create_revision", "==", 0)
        read = Range(LEADER_KEY)
        result = await etcd.txn(
            [is_vacant], [Put(LEADER_KEY, encode_record(name), lease), read], [read], idempotent=True
        )
        leader = result.ranges[0].items[0]
        if leader.lease != lease:
            raise LeadershipLostError("another controller won the election")
        yield Leadership(etcd, lease, Compare(LEADER_KEY, "create_revision", "==", leader.create_revision))
    finally:
        with contextlib.suppress(UnavailableError, TimeoutError):
            await asyncio.wait_for(etcd.revoke_lease(lease), RENEWAL_INTERVAL)

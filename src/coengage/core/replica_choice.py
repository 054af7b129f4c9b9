"""How clients and servers choose among a shard's replicas. See journal/decisions/requests/slow-replicas.md."""

import random
from collections.abc import Sequence
from typing import TypeVar

SLOW_FACTOR, SLOW_MARGIN_SECONDS = 1.5, 0.0005
PROBE_INTERVAL = 200  # In choices. Under 1% of the requests go to a slow replica, so that it doesn't set the p99.
_SAMPLE_WEIGHT, _PROBE_WEIGHT = 0.1, 0.5
_MAX_SAMPLE_FACTOR = 4  # One late response doesn't make a replica slow.


class Replica:
    """A subclass, or its user, maintains `outstanding_count` and calls `record_latency`."""

    def __init__(self) -> None:
        self.mean_latency = 0.0
        self.outstanding_count = self.skipped_count = 0
        self.sample_weight = 1.0
        self.is_remote = False  # In another zone.

    def record_latency(self, seconds: float) -> None:
        if self.mean_latency:
            seconds = min(seconds, _MAX_SAMPLE_FACTOR * (self.mean_latency + SLOW_MARGIN_SECONDS))
        self.mean_latency += self.sample_weight * (seconds - self.mean_latency)
        self.sample_weight = _SAMPLE_WEIGHT


ReplicaType = TypeVar("ReplicaType", bound=Replica)


def _compute_latency_limit(replicas: Sequence[Replica]) -> float:
    """A replica is slow in comparison with the median, so at least half of them are not."""
    median = sorted([replica.mean_latency for replica in replicas])[(len(replicas) - 1) // 2]
    return SLOW_FACTOR * median + SLOW_MARGIN_SECONDS


def _needs_probe(replica: Replica) -> bool:
    return replica.skipped_count >= PROBE_INTERVAL and replica.outstanding_count == 0


def list_best_replicas(replicas: Sequence[ReplicaType], preferred: Replica) -> list[ReplicaType]:
    """Return those among which `choose_replica` takes the first of the least busy, or none if a probe is due."""
    if len(replicas) > 1 and any(map(_needs_probe, replicas)):
        return []
    limit = _compute_latency_limit(replicas)
    ranks = {replica: (replica.mean_latency > limit, replica.is_remote) for replica in replicas}
    best_rank = min(ranks.values())
    best_replicas = [replica for replica, rank in ranks.items() if rank == best_rank]
    return sorted(best_replicas, key=lambda replica: (replica is not preferred, random.random()))


def choose_replica(replicas: Sequence[ReplicaType], preferred: Replica | None = None) -> ReplicaType:
    """Return the least busy of the replicas that are not slow, in this zone if it has one.

    Now and then, return one whose latency must be measured again.
    """
    if len(replicas) == 1:
        return replicas[0]
    limit = _compute_latency_limit(replicas)

    def get_rank(replica: Replica) -> tuple[bool, bool, bool, int, bool, float]:
        return (
            not _needs_probe(replica),
            replica.mean_latency > limit,
            replica.is_remote,
            replica.outstanding_count,
            replica is not preferred,
            random.random(),
        )

    chosen = min(replicas, key=get_rank)
    if chosen.skipped_count >= PROBE_INTERVAL:  # Two fast responses end its exclusion, however slow it was.
        chosen.mean_latency, chosen.sample_weight = min(chosen.mean_latency, 2 * limit), _PROBE_WEIGHT
    for replica in replicas:
        replica.skipped_count += 1
    chosen.skipped_count = 0
    return chosen

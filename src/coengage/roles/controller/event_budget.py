"""The default of `build.event_budget`: the events that the cluster's cores, disks and memory can carry."""

from coengage.build.plan import derive_event_budget
from coengage.etcd.membership import Members
from coengage.roles.controller.server_memory import estimate_version_memory

_MAX_DECLINE = 0.1  # Per build. During a restart, some nodes have left the cluster and not yet joined again.


def choose_default_budget(members: Members, shard_count: int, previous_budget: int) -> int:
    """Nodes that are down count too, so that a failure evicts no event."""
    nodes = members.live + members.down
    workers = [node for node in nodes if node.role == "worker"]
    budget = derive_event_budget(
        sum(worker.thread_count for worker in workers),
        sum({worker.address.rpartition(":")[0]: worker.disk_bytes for worker in workers}.values()),
        shard_count * (estimate_version_memory([node for node in nodes if node.memory_bytes]) or 0),
    )
    return max(budget, int((1 - _MAX_DECLINE) * previous_budget))

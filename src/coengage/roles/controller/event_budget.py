"""The default of `build.event_budget`: the events that the cluster's cores, disks and memory can carry."""

from collections.abc import Sequence

from coengage.build.plan import derive_event_budget
from coengage.config import Config
from coengage.etcd.membership import NodeInfo
from coengage.roles.controller.server_memory import estimate_version_memory


def choose_event_budget(config: Config, nodes: Sequence[NodeInfo]) -> int:
    """`nodes` includes those that are down, so that a failure evicts no event."""
    workers = [node for node in nodes if node.role == "worker"]
    return config.build.event_budget or derive_event_budget(
        sum(worker.thread_count for worker in workers),
        sum({worker.address.rpartition(":")[0]: worker.disk_bytes for worker in workers}.values()),
        config.serving.shards * (estimate_version_memory([node for node in nodes if node.memory_bytes]) or 0),
    )

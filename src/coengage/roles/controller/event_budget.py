"""The default of `build.event_budget`: the lower of what the workers can carry and what the graph needs."""

from coengage.build.plan import derive_event_budget, derive_user_budget
from coengage.core.aggregates import StoredAggregates
from coengage.etcd.membership import Members
from coengage.log.read.cut import LogCut
from coengage.publication.records import GraphSummary

_MAX_DECLINE = 0.1  # Per build. During a restart, some nodes have left the cluster and not yet joined again.


def choose_default_budget(members: Members, previous_budget: int) -> int:
    """Nodes that are down count too, so that a failure evicts no event."""
    nodes = members.live + members.down
    workers = [node for node in nodes if node.role == "worker"]
    budget = derive_event_budget(
        sum(worker.thread_count for worker in workers),
        sum({worker.location.host: worker.disk_bytes for worker in workers}.values()),
    )
    return max(budget, int((1 - _MAX_DECLINE) * previous_budget))


def choose_graph_budget(cut: LogCut, graph: GraphSummary | None, aggregates: StoredAggregates | None) -> int:
    """Return the budget for the users of the newest published `graph`, and for the rows of `cut` that follow it."""
    user_count, log_offset = (graph.user_count, graph.log_offset) if graph else (0, 0)
    new_row_count = sum(segment.row_count for segment in cut.event_segments if segment.last_offset > log_offset)
    return derive_user_budget(user_count, aggregates.level_counts[0] if aggregates else 0, new_row_count)

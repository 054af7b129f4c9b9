"""The history window of the newest published graph, from which a backdated build recomputes it."""

from collections.abc import Sequence
from dataclasses import replace

from coengage.core.aggregates import RetentionRule, StoredAggregates
from coengage.etcd.client import EtcdClient
from coengage.publication.records import GraphSummary
from coengage.publication.store import read_aggregates


def infer_after_offset(graphs: Sequence[GraphSummary]) -> int:
    """Return the published offset at the last graph's cut, which release 0.5.0 didn't store, or else a lower bound."""
    *earlier_graphs, graph = graphs
    offsets = [earlier.log_offset for earlier in earlier_graphs]
    if graph.rows_read and graph.history_complete:  # A merged first segment can start before the window.
        offsets.append(graph.rows_read.first_offset - 1)
    return max(offsets, default=0)


async def read_published_aggregates(etcd: EtcdClient, graphs: Sequence[GraphSummary]) -> StoredAggregates | None:
    """Return the aggregates of the last of `graphs`, with a `rule.after_offset`."""
    stored = await read_aggregates(etcd, graphs[-1].build_id) if graphs else None
    if stored is None or stored.rule.after_offset is not None:
        return stored
    return replace(stored, rule=replace(stored.rule, after_offset=infer_after_offset(graphs)))


async def read_published_rule(etcd: EtcdClient, graphs: Sequence[GraphSummary]) -> RetentionRule:
    """Return the rule of the last of `graphs`, with an `after_offset`."""
    stored = await read_published_aggregates(etcd, graphs)
    return stored.rule if stored else RetentionRule(graphs[-1].cut_time_ms, {}, after_offset=infer_after_offset(graphs))

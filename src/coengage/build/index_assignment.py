"""Selects the graph's events from the aggregates, and runs the stages that give their nodes indexes."""

import math
from itertools import chain

from coengage.build.executor import Executor
from coengage.build.plan import Plan, get_max_task_nodes, get_max_tuning_events, get_partition_count
from coengage.build.stages.aggregates import GraphEvents
from coengage.build.stages.edges import (
    SampleInputs,
)
from coengage.build.stages.indexes import (
    AggregateInputs,
    IndexInputs,
    aggregate_partition,
    count_partition_values,
    index_items,
)
from coengage.config import Config
from coengage.config.events import get_weight_unit
from coengage.core.aggregates import StoredAggregates
from coengage.core.errors import InvalidInputError
from coengage.core.files import FileReference
from coengage.core.rows import NO_INDEX, compute_offsets
from coengage.graph.aggregation import compute_median_values
from coengage.graph.budgets import get_list_budget, get_sampling_budget
from coengage.graph.influence import get_established_degree
from coengage.graph.pagerank import NodeType
from coengage.graph.retention import EventLimit, find_limit
from coengage.graph.weights import LogSummary
from coengage.index.formats import MAX_ITEM_COUNT

MAX_USER_COUNT = NO_INDEX - 1
_MAX_OVERFLOW_STEP = 0.8  # An attempt after an overflow keeps at most this share of the events.


def select_events(aggregates: StoredAggregates, config: Config, event_budget: int | None) -> GraphEvents:
    counts = aggregates.level_counts
    event_count = max(min(sum(counts), event_budget or sum(counts)), counts[0])
    # The files may hold some of the events above `max_level`.
    limit = min(find_limit(counts, event_budget or math.inf), EventLimit(aggregates.max_level))
    id_bytes = sum(aggregates.level_id_bytes[: limit.level + 1]) / max(sum(counts[: limit.level + 1]), 1)
    event_types, max_tuning_events = list(config.events.weights), get_max_tuning_events(config.build, id_bytes)
    return GraphEvents(aggregates.files, aggregates.rule, limit, event_types, event_count, id_bytes, max_tuning_events)


def _assign_indexes(
    executor: Executor, events: GraphEvents, config: Config, budget_scale: float, has_values: bool, partition_count: int
) -> SampleInputs:
    inputs = AggregateInputs(events, partition_count, config.events.weights, config.ranking)
    if has_values:
        value_counts = executor.run_stage("values", count_partition_values, inputs, partition_count)
        inputs = inputs._replace(median_values=compute_median_values(value_counts))
    aggregates = executor.run_stage("aggregate", aggregate_partition, inputs, partition_count)
    pair_count = sum(result.pair_count for result in aggregates)
    sampling = get_sampling_budget(pair_count, budget_scale)
    indexes = executor.run_stage(
        "index",
        index_items,
        IndexInputs(aggregates, config.ranking, sampling, events.rule.cut_time_ms),
        partition_count,
    )

    user_boundaries = compute_offsets([result.user_count for result in aggregates])
    item_boundaries = compute_offsets([result.item_count for result in indexes])
    user_count, item_count = int(user_boundaries[-1]), int(item_boundaries[-1])
    lists = get_list_budget(user_count + item_count, budget_scale)
    newest_time = max(result.newest_time for result in aggregates)
    single_item_user_count = sum(result.single_item_user_count for result in aggregates)
    engaged_user_count = sum(result.engaged_user_count for result in aggregates)
    established_degree = get_established_degree(pair_count, engaged_user_count, single_item_user_count)
    log = LogSummary(newest_time, pair_count, established_degree, get_weight_unit(config.events.weights))
    plan = Plan(config.build, config.ranking, sampling, lists, log, (user_boundaries, item_boundaries))
    return SampleInputs(plan, aggregates, indexes)


def _list_files(indexed: SampleInputs) -> dict[str, FileReference]:
    values = chain(*indexed.aggregates, *indexed.indexes)
    return {value.name: value for value in values if isinstance(value, FileReference)}


def _assign_fitting_indexes(
    executor: Executor, events: GraphEvents, config: Config, budget_scale: float, has_values: bool
) -> SampleInputs:
    """Repeat the stages with more partitions, if the lists of a partition's nodes would exceed `task_memory`."""
    count = get_partition_count(events.event_count, config.build, events.mean_id_bytes)
    indexed = _assign_indexes(executor, events, config, budget_scale, has_values, count)
    min_count = max(map(indexed.plan.get_node_count, NodeType)) / get_max_task_nodes(config.build, indexed.plan.lists)
    if count >= min_count:
        return indexed
    repeated = _assign_indexes(executor, events, config, budget_scale, has_values, 1 << math.ceil(math.log2(min_count)))
    used_files = _list_files(repeated)  # Equal files of both runs have one name.
    executor.store.delete_files([file for name, file in _list_files(indexed).items() if name not in used_files])
    return repeated


def assign_bounded_indexes(
    executor: Executor, aggregates: StoredAggregates, config: Config, event_budget: int | None, budget_scale: float
) -> tuple[SampleInputs, int | None]:
    """Lower `event_budget`, so that idle nodes leave, until all nodes have an index. Also return the final budget."""
    while True:
        events = select_events(aggregates, config, event_budget)
        indexed = _assign_fitting_indexes(executor, events, config, budget_scale, aggregates.has_values)
        user_count, item_count = map(indexed.plan.get_node_count, NodeType)
        if (excess := max(user_count / MAX_USER_COUNT, item_count / MAX_ITEM_COUNT)) <= 1:
            return indexed, event_budget
        if events.event_count == aggregates.level_counts[0]:
            raise InvalidInputError(
                f"the last day's {user_count=} and {item_count=} must be at most {MAX_USER_COUNT} and {MAX_ITEM_COUNT}"
            )
        event_budget = max(int(events.event_count * min(1 / excess, _MAX_OVERFLOW_STEP)), 1)


def count_nodes(
    executor: Executor, aggregates: StoredAggregates, config: Config, event_budget: int | None
) -> tuple[int, int]:
    """Return the `user_count` and `item_count` that a graph of `aggregates` has."""
    indexed, _ = assign_bounded_indexes(executor, aggregates, config, event_budget, 1.0)
    executor.store.delete_files(list(_list_files(indexed).values()))
    return indexed.plan.get_node_count(NodeType.USER), indexed.plan.get_node_count(NodeType.ITEM)

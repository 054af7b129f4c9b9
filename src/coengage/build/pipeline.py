"""Runs the stages of a build in order, and deletes each intermediate file after its last reader."""

from collections.abc import Sequence
from typing import NamedTuple

from coengage.build.edge_stages import (
    GraphFiles,
    ItemJoinInputs,
    PageRankInputs,
    SampleInputs,
    UserJoinInputs,
    join_items,
    join_users,
    rank_partition,
    sample_partition,
)
from coengage.build.executor import Executor
from coengage.build.index_stages import AggregateInputs, IndexInputs, aggregate_partition, index_items
from coengage.build.model_stages import (
    MAX_MODEL_TASKS,
    CodebookInputs,
    Models,
    RecordInputs,
    ResidualInputs,
    TrainInputs,
    train_codebooks,
    train_encoder,
    write_records,
    write_residuals,
)
from coengage.build.plan import Plan, get_partition_count, split_evenly
from coengage.build.serving_stages import (
    CommonInputs,
    EncodeInputs,
    encode_partition,
    get_cluster_boundaries,
    write_cluster_lists,
    write_common_file,
)
from coengage.build.tuning import tune_ranking
from coengage.core.config import Config
from coengage.core.errors import InvalidInputError
from coengage.core.events import EventSource
from coengage.core.files import FileReference
from coengage.core.manifest import Manifest
from coengage.core.rows import compute_offsets
from coengage.graph.aggregation import CHECKSUM_MODULUS
from coengage.graph.budgets import get_list_budget, get_sampling_budget
from coengage.graph.pagerank import NodeType
from coengage.graph.products import NO_INDEX
from coengage.model.quantizer import get_level_sizes
from coengage.retrieval.encoders import REPLICATED_ID_BYTES

# Each stage's typical share of a large build's time.
STAGE_SHARES = {
    "aggregate": 0.15,
    "index": 0.04,
    "sample": 0.07,
    "item-edges": 0.15,
    "user-edges": 0.07,
    "pagerank": 0.24,
    "records": 0.01,
    "train": 0.06,
    "residuals": 0.01,
    "codebooks": 0.01,
    "encode": 0.16,
    "clusters": 0.02,
    "common": 0.01,
}
STAGE_NAMES = tuple(STAGE_SHARES)


class _ServingFiles(NamedTuple):
    common: list[FileReference]
    shards: list[list[FileReference]]
    embeddings: list[FileReference]


def _assign_indexes(executor: Executor, source: EventSource, config: Config, budget_scale: float) -> SampleInputs:
    partition_count = get_partition_count(source.row_count, config.build)
    inputs = AggregateInputs(source, partition_count, config.events.weights, config.ranking)
    aggregates = executor.run_stage("aggregate", aggregate_partition, inputs, partition_count)
    sampling = get_sampling_budget(sum(result.pair_count for result in aggregates), budget_scale)
    indexes = executor.run_stage(
        "index", index_items, IndexInputs(aggregates, config.ranking, sampling), partition_count
    )
    executor.store.delete_files([result.reports for result in aggregates])

    user_boundaries = compute_offsets([result.user_count for result in aggregates])
    item_boundaries = compute_offsets([result.item_count for result in indexes])
    user_count, item_count = int(user_boundaries[-1]), int(item_boundaries[-1])
    if max(user_count, item_count) >= NO_INDEX:
        raise InvalidInputError(f"{user_count=} and {item_count=} must be below {NO_INDEX}: set build.history_window")
    lists = get_list_budget(user_count + item_count, budget_scale)
    newest_time = max(result.newest_time for result in aggregates)
    plan = Plan(config.build, config.ranking, sampling, lists, newest_time, (user_boundaries, item_boundaries))
    return SampleInputs(plan, aggregates, indexes)


def _build_edges(executor: Executor, inputs: SampleInputs) -> tuple[list[list[GraphFiles]], list[FileReference]]:
    """Return the graph's files by NodeType and partition, and the history files."""
    plan, aggregates, indexes = inputs
    task_count, delete_files = plan.partition_count, executor.store.delete_files
    samples = executor.run_stage("sample", sample_partition, inputs, task_count)
    delete_files([result.histories for result in aggregates] + [result.features for result in indexes])
    segments = [sample.segments for sample in samples]
    reads_per_row = sum(sample.referenced_bytes for sample in samples) / sum(file.size for file in segments)
    executor.broadcast_files(segments, reads_per_row)
    item_inputs = ItemJoinInputs(plan, [result.nodes for result in indexes], samples)
    item_joins = executor.run_stage("item-edges", join_items, item_inputs, task_count)
    delete_files(segments + [sample.engagements for sample in samples])
    user_inputs = UserJoinInputs(plan, [result.nodes for result in aggregates], samples, item_joins)
    user_graphs = executor.run_stage("user-edges", join_users, user_inputs, task_count)
    delete_files([sample.window_references for sample in samples] + [join.windows for join in item_joins])
    return [user_graphs, [join.graph for join in item_joins]], [sample.histories for sample in samples]


def _train_models(executor: Executor, inputs: RecordInputs) -> Models:
    plan, ranks = inputs
    task_count = min(plan.partition_count, MAX_MODEL_TASKS)
    records = executor.run_stage("records", write_records, inputs, task_count)
    [trained] = executor.run_stage("train", train_encoder, TrainInputs(inputs, records), 1)
    parent_count, branch_count = get_level_sizes(plan.get_node_count(NodeType.USER))
    boundaries = split_evenly(parent_count, task_count)
    task_count = len(boundaries) - 1
    residuals = executor.run_stage(
        "residuals", write_residuals, ResidualInputs(inputs, trained, boundaries), task_count
    )
    codebook_inputs = CodebookInputs(residuals, boundaries, branch_count, plan.config.seed)
    codebooks = executor.run_stage("codebooks", train_codebooks, codebook_inputs, task_count)
    rank_files = [file for rank in ranks for file in (*rank.degrees, rank.sampled_edges)]
    executor.store.delete_files(records + residuals + rank_files)
    return Models(*trained, codebooks, parent_count * branch_count, branch_count)


def _write_serving_files(executor: Executor, inputs: EncodeInputs, popular: Sequence[FileReference]) -> _ServingFiles:
    plan, models = inputs.plan, inputs.models
    results = executor.run_stage("encode", encode_partition, inputs, plan.partition_count)
    executor.store.delete_files(inputs.histories)
    users, items = [result[0] for result in results], [result[1] for result in results]
    common_inputs = CommonInputs(plan, inputs.shard_count, models, users, items, popular)
    task_count = len(get_cluster_boundaries(plan, models)) - 1
    common_files = executor.run_stage("clusters", write_cluster_lists, common_inputs, task_count)
    common_files += executor.run_stage("common", write_common_file, common_inputs, 1)
    executor.store.delete_files(
        [*popular, *(part.cluster_terms for part in users), *(part.hot_lists for part in items)]
    )

    sharded = [file for part in users for file in part.records] + [file for part in items for file in part.lists]
    item_ids = [file for part in items for file in part.ids]
    if sum(part.file.size for part in item_ids) <= REPLICATED_ID_BYTES:
        common_files += [part.file for part in item_ids]
    else:
        sharded += item_ids
    shard_files = [[part.file for part in sharded if part.shard == shard] for shard in range(inputs.shard_count)]
    return _ServingFiles(common_files, shard_files, [part.embeddings for result in results for part in result])


def build_graph(
    executor: Executor,
    source: EventSource,
    config: Config,
    *,
    build_id: str,
    log_offset: int,
    cut_time_ms: int,
    shard_count: int,
    budget_scale: float = 1.0,
) -> Manifest:
    """Build the graph of all events in `source`. A `budget_scale` below 1 lowers sampling and PageRank budgets."""
    config = config.model_copy(update={"ranking": tune_ranking(executor, source, config)})
    indexed = _assign_indexes(executor, source, config, budget_scale)
    plan = indexed.plan
    graphs, histories = _build_edges(executor, indexed)
    ranks = executor.run_stage("pagerank", rank_partition, PageRankInputs(plan, graphs), plan.partition_count)
    all_graphs = [graph for typed_graphs in graphs for graph in typed_graphs]
    executor.store.delete_files([file for graph in all_graphs for file in graph.transitions])
    models = _train_models(executor, RecordInputs(plan, ranks))
    nodes = [[graph.nodes for graph in typed_graphs] for typed_graphs in graphs]
    encode_inputs = EncodeInputs(plan, shard_count, nodes, histories, ranks, models)
    serving = _write_serving_files(executor, encode_inputs, [result.popular for result in indexed.indexes])
    return Manifest(
        build_id=build_id,
        log_offset=log_offset,
        cut_time_ms=cut_time_ms,
        event_count=sum(result.event_count for result in indexed.aggregates),
        event_checksum=f"{sum(result.event_checksum for result in indexed.aggregates) % CHECKSUM_MODULUS:016x}",
        user_count=plan.get_node_count(NodeType.USER),
        item_count=plan.get_node_count(NodeType.ITEM),
        event_weights=config.events.weights,
        ranking=plan.ranking,
        budget_scale=budget_scale,
        common_files=serving.common,
        shard_files=serving.shards,
        export_files=[
            *(file for graph in all_graphs for file in (graph.nodes, *graph.edges)),
            *(file for rank in ranks for files in rank.neighbors for file in files),
            *serving.embeddings,
            models.encoder,
            models.first_level,
            *models.second_level,
        ],
    )

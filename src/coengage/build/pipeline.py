"""Runs the stages of a build in order, and deletes each intermediate file after its last reader."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from threadpoolctl import threadpool_limits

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
from coengage.build.list_stages import CommonInputs, ListInputs, ShardFile, write_common_file, write_list_files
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
    ClusterInputs,
    EncodeInputs,
    encode_slots,
    get_cluster_boundaries,
    write_cluster_lists,
)
from coengage.build.tuning import tune_ranking
from coengage.core.config import Config
from coengage.core.errors import InvalidInputError
from coengage.core.events import EventSource
from coengage.core.files import FileReference
from coengage.core.manifest import Manifest
from coengage.core.rows import compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.graph.aggregation import CHECKSUM_MODULUS
from coengage.graph.budgets import get_list_budget, get_sampling_budget
from coengage.graph.pagerank import NodeType
from coengage.graph.products import NO_INDEX
from coengage.model.quantizer import get_level_sizes
from coengage.retrieval.encoders import REPLICATED_ID_BYTES

# Each stage's typical share of a large build's time.
STAGE_SHARES = {
    "aggregate": 0.15,
    "index": 0.05,
    "sample": 0.1,
    "item-edges": 0.2,
    "user-edges": 0.04,
    "pagerank": 0.2,
    "records": 0.01,
    "train": 0.06,
    "residuals": 0.01,
    "codebooks": 0.01,
    "lists": 0.03,
    "common": 0.01,
    "encode": 0.11,
    "clusters": 0.02,
}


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


def _train_models(executor: Executor, train_inputs: TrainInputs) -> Models:
    inputs, records = train_inputs
    plan, ranks = inputs
    [trained] = executor.run_stage("train", train_encoder, train_inputs, 1)
    parent_count, branch_count = get_level_sizes(plan.get_node_count(NodeType.USER))
    boundaries = split_evenly(parent_count, len(records))
    task_count = len(boundaries) - 1
    residuals = executor.run_stage(
        "residuals", write_residuals, ResidualInputs(inputs, trained, boundaries), task_count
    )
    codebook_inputs = CodebookInputs(residuals, boundaries, branch_count, plan.config.seed)
    codebooks = executor.run_stage("codebooks", train_codebooks, codebook_inputs, task_count)
    rank_files = [file for rank in ranks for file in (*rank.degrees, rank.sampled_edges)]
    executor.store.delete_files([*records, *residuals, *rank_files])
    return Models(*trained, codebooks, parent_count * branch_count, branch_count)


def _write_lists(
    executor: Executor, inputs: ListInputs, popular: Sequence[FileReference]
) -> tuple[list[ShardFile], list[FileReference]]:
    """Return the sharded and the common serving files that hold no codes."""
    lists = executor.run_stage("lists", write_list_files, inputs, inputs.plan.partition_count)
    common_inputs = CommonInputs(inputs.plan, inputs.shard_count, lists, popular)
    common_files = executor.run_stage("common", write_common_file, common_inputs, 1)
    executor.store.delete_files([*popular, *(part.hot_lists for part in lists)])
    return [file for part in lists for file in part.users + part.items], common_files


def _write_codes(
    executor: Executor, inputs: EncodeInputs, sharded: list[ShardFile], common_files: list[FileReference]
) -> _ServingFiles:
    """Return all serving files: those that depend on codes, and the given ones."""
    plan = inputs.graph.plan
    results = executor.run_stage("encode", encode_slots, inputs, min(plan.partition_count, SLOT_COUNT))
    terms, boundaries = (
        [file for part in results for file in part.cluster_terms],
        get_cluster_boundaries(plan, inputs.models),
    )
    cluster_inputs = ClusterInputs(terms, boundaries, plan.lists.cluster_items)
    common_files = (
        executor.run_stage("clusters", write_cluster_lists, cluster_inputs, len(boundaries) - 1) + common_files
    )
    executor.store.delete_files([*inputs.graph.histories, *terms])

    user_ids, item_ids = ([file for part in results for file in part.ids[node_type]] for node_type in NodeType)
    sharded = user_ids + sharded
    if sum(part.file.size for part in item_ids) <= REPLICATED_ID_BYTES:
        common_files += [part.file for part in item_ids]
    else:
        sharded += item_ids
    shard_files = [[part.file for part in sharded if part.shard == shard] for shard in range(inputs.graph.shard_count)]
    return _ServingFiles(common_files, shard_files, [file for part in results for file in part.embeddings])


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
    record_inputs = RecordInputs(plan, ranks)
    records = executor.run_stage("records", write_records, record_inputs, min(plan.partition_count, MAX_MODEL_TASKS))
    nodes = [[graph.nodes for graph in typed_graphs] for typed_graphs in graphs]
    list_inputs = ListInputs(plan, shard_count, nodes, histories, ranks)
    # Training occupies few threads, so the others write lists. A stage that ends must not lift the BLAS limit.
    with threadpool_limits(1), ThreadPoolExecutor(1) as pool:
        training = pool.submit(_train_models, executor, TrainInputs(record_inputs, records))
        list_files = _write_lists(executor, list_inputs, [result.popular for result in indexed.indexes])
        models = training.result()
    serving = _write_codes(executor, EncodeInputs(list_inputs, models), *list_files)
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

"""Runs the stages of a build in order, and deletes each intermediate file after its last reader."""

from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import chain

from threadpoolctl import threadpool_limits

from coengage.build.aggregate_merger import merge_source
from coengage.build.attribute_columns import build_attribute_columns
from coengage.build.executor import Executor, RowFiles
from coengage.build.index_assignment import assign_bounded_indexes, select_events
from coengage.build.manifest_parts import ManifestParts
from coengage.build.plan import split_evenly
from coengage.build.stages.codes import (
    ClusterInputs,
    EncodeInputs,
    EncodeResult,
    IdInputs,
    encode_partition,
    get_cluster_boundaries,
    write_cluster_lists,
    write_id_tables,
)
from coengage.build.stages.dislikes import DislikeInputs, build_dislikes
from coengage.build.stages.edges import (
    GraphFiles,
    HistoryFiles,
    ItemJoinInputs,
    PageRankInputs,
    SampleInputs,
    UserJoinInputs,
    join_items,
    join_users,
    sample_partition,
)
from coengage.build.stages.indexes import (
    combine_retained_events,
)
from coengage.build.stages.item_lists import ItemListInputs, choose_min_priority, write_item_lists
from coengage.build.stages.lists import CommonInputs, ListInputs, ListResult, rank_partition, write_common_file
from coengage.build.stages.models import (
    MAX_MODEL_TASKS,
    CodebookInputs,
    Models,
    RecordInputs,
    ResidualInputs,
    TrainInputs,
    check_encoder,
    compute_fingerprint,
    train_codebooks,
    train_encoder,
    write_records,
    write_residuals,
)
from coengage.build.stages.quality import QualityInputs, measure_quality
from coengage.build.task_batches import run_short_tasks
from coengage.build.tuning.planning import HoldoutCache, plan_tuning
from coengage.config import Config
from coengage.config.events import list_dislike_types, list_engagement_types
from coengage.config.ranking import StoredRanking
from coengage.core.aggregates import StoredAggregates
from coengage.core.attribute_records import AttributeRecords
from coengage.core.cluster_counts import get_level_sizes
from coengage.core.files import FileReference
from coengage.core.manifest import EXPORT_FORMAT_VERSION, Manifest, ModelFiles, VersionMemory
from coengage.core.slots import SLOT_COUNT
from coengage.events.checksum import format_checksum
from coengage.events.schema import EventSource
from coengage.graph.pagerank import NodeType
from coengage.graph.retention import EventLimit
from coengage.index.formats import FORMAT_VERSION
from coengage.live.feedback.state import estimate_feedback_bytes
from coengage.live.version_size import compute_image_bytes, estimate_table_bytes

# Each stage's typical share of a large build's time.
STAGE_SHARES = {
    "merge": 0.0,  # Deadline control projects only the later stages.
    "aggregate": 0.15,
    "index": 0.05,
    "sample": 0.1,
    "item-edges": 0.2,
    "user-edges": 0.04,
    "pagerank": 0.23,
    "records": 0.01,
    "train": 0.06,
    "residuals": 0.01,
    "codebooks": 0.01,
    "common": 0.01,
    "quality": 0.0,
    "encode": 0.09,
    "user-ids": 0.005,
    "item-ids": 0.005,
    "clusters": 0.02,
    "item-lists": 0.01,
}
# From this size, training runs during PageRank, and recomputes the lists of its 1.6M sampled nodes.
MIN_EARLY_TRAINING_NODES = 8_000_000
MIN_SCALED_EVENT_BUDGET = 10_000_000  # This many events take about a CPU minute, so evicting more gains nothing.


def _build_edges(executor: Executor, inputs: SampleInputs) -> tuple[list[list[GraphFiles]], list[HistoryFiles]]:
    """Return the graph's files by NodeType and partition, and the history files."""
    plan, aggregates, indexes = inputs.plan, inputs.aggregates, inputs.indexes
    task_count, delete_files = plan.partition_count, executor.store.delete_files
    samples = executor.run_stage("sample", sample_partition, inputs, task_count)
    segments = [sample.segments for sample in samples]
    item_inputs = ItemJoinInputs(plan, [result.nodes for result in indexes], samples)
    item_joins = executor.run_stage("item-edges", join_items, item_inputs, task_count)
    shuffles = [sample.engagements for sample in samples] + [result.features for result in indexes]
    delete_files(shuffles + [result.reports for result in aggregates] + segments)
    user_inputs = UserJoinInputs(plan, [result.nodes for result in aggregates], samples, item_joins)
    user_graphs = executor.run_stage("user-edges", join_users, user_inputs, task_count)
    delete_files([sample.window_references for sample in samples] + [join.windows for join in item_joins])
    return [user_graphs, [join.graph for join in item_joins]], [sample.histories for sample in samples]


def _train_models(
    executor: Executor, inputs: RecordInputs, records: Sequence[FileReference], previous: ModelFiles | None
) -> Models:
    plan = inputs.plan
    train_inputs = TrainInputs(inputs, records, previous)
    [trained] = executor.run_stage(
        "train", train_encoder, train_inputs, 1, speculate=not plan.config.has_custom_encoder
    )
    parent_count, branch_count = get_level_sizes(plan.get_node_count(NodeType.USER))
    boundaries = split_evenly(parent_count, len(records))
    task_count = len(boundaries) - 1
    residuals = executor.run_stage(
        "residuals", write_residuals, ResidualInputs(inputs, trained, boundaries), task_count
    )
    codebook_inputs = CodebookInputs(
        residuals, trained.previous_second_level, boundaries, branch_count, plan.config.seed
    )
    codebooks = executor.run_stage("codebooks", train_codebooks, codebook_inputs, task_count)
    executor.store.delete_files([*records, *residuals, trained.previous_second_level])
    files = ModelFiles(compute_fingerprint(plan.config), trained.encoder, trained.first_level, codebooks)
    return Models(files, parent_count * branch_count, branch_count)


def _write_common(executor: Executor, inputs: CommonInputs, parts: ManifestParts) -> None:
    parts.add_serving_files("common", common=executor.run_stage("common", write_common_file, inputs, 1))
    executor.store.delete_files([*inputs.popular, *inputs.trends])


def _write_item_lists(
    executor: Executor, inputs: ListInputs, ranks: Sequence[ListResult], parts: ManifestParts
) -> None:
    """The lists get the memory that all other serving files leave, so this stage is the last."""
    word_counts = [rank.item_word_counts for rank in ranks]
    min_priority = choose_min_priority(inputs.plan, word_counts, parts.derive_list_budget())
    list_inputs = ItemListInputs(inputs.plan, _list_item_neighbors(ranks), inputs.statistics, min_priority)
    files, kept_counts, counts = zip(
        *executor.run_stage("item-lists", write_item_lists, list_inputs, len(ranks)), strict=True
    )
    list_share = sum(kept_counts) / sum(counts) if any(counts) else 1.0
    parts.header = parts.header.model_copy(update={"replicated_list_share": list_share})
    parts.add_serving_files("item-lists", common=files)


def _list_item_neighbors(ranks: Sequence[ListResult]) -> list[FileReference]:
    return [rank.neighbors[NodeType.ITEM][NodeType.ITEM] for rank in ranks]


def _write_ids(
    executor: Executor, inputs: ListInputs, results: Sequence[EncodeResult], parts: ManifestParts, node_type: NodeType
) -> None:
    stage, is_sharded = f"{node_type.name.lower()}-ids", node_type == NodeType.USER
    nodes = [graph.nodes for graph in inputs.graph.graphs[node_type]]
    codes = [result.codes[node_type] for result in results]
    id_inputs = IdInputs(inputs.plan, node_type, inputs.shard_count if is_sharded else 1, nodes, codes)
    files = list(chain(*run_short_tasks(executor, stage, write_id_tables, id_inputs, min(len(nodes), SLOT_COUNT))))
    if is_sharded:
        parts.add_serving_files(stage, sharded=files)
    else:
        parts.add_serving_files(stage, common=[part.file for part in files])


def _write_codes(executor: Executor, inputs: EncodeInputs, parts: ManifestParts) -> None:
    plan, models = inputs.graph.plan, inputs.models.files
    results = executor.run_stage("encode", encode_partition, inputs, plan.partition_count)
    parts.models = models
    parts.export_files += [file for part in results for file in (*part.codes, *part.embeddings)]
    parts.export_files += [*models.encoder, models.first_level, *models.second_level]

    terms = [part.cluster_terms for part in results]
    boundaries = get_cluster_boundaries(terms)
    cluster_inputs = ClusterInputs(
        RowFiles([part.file for part in terms]),
        boundaries,
        plan.lists.cluster_items,
        plan.get_node_count(NodeType.ITEM),
    )
    with ThreadPoolExecutor(len(NodeType)) as pool:
        id_stages = pool.map(partial(_write_ids, executor, inputs.graph, results, parts), NodeType)
        cluster_lists = run_short_tasks(executor, "clusters", write_cluster_lists, cluster_inputs, len(boundaries) - 1)
        list(id_stages)
    parts.add_serving_files("clusters", common=cluster_lists)
    executor.store.delete_files(cluster_inputs.terms.files)


def _write_outputs(
    executor: Executor,
    inputs: SampleInputs,
    parts: ManifestParts,
    previous_models: ModelFiles | None,
    server_addresses: tuple[str, ...],
) -> None:
    """Run the stages after `index`. Those with few tasks run beside those with many."""
    plan = inputs.plan
    graphs, histories = _build_edges(executor, inputs)
    all_graphs = [graph for typed_graphs in graphs for graph in typed_graphs]
    parts.export_files += [file for graph in all_graphs for file in (graph.nodes, *graph.edges)]
    statistics = [result.statistics for result in inputs.indexes]
    list_inputs = ListInputs(PageRankInputs(plan, graphs), parts.shard_count, histories, statistics)
    with ThreadPoolExecutor(3) as pool:

        def start_training(ranks: Sequence[ListResult] | None) -> Future[Models]:
            """`records` runs alone: its many short reads would each wait behind those of `pagerank`."""
            record_inputs = RecordInputs(plan, graphs, ranks)
            records = executor.run_stage(
                "records", write_records, record_inputs, min(plan.partition_count, MAX_MODEL_TASKS)
            )
            return pool.submit(_train_models, executor, record_inputs, records, previous_models)

        training = start_training(None) if sum(map(plan.get_node_count, NodeType)) >= MIN_EARLY_TRAINING_NODES else None
        ranks = executor.run_stage("pagerank", rank_partition, list_inputs, plan.partition_count)
        training = training or start_training(ranks)

        user_files = [file for rank in ranks for file in rank.users]
        parts.add_serving_files("user-lists", sharded=user_files)
        popular, trends = zip(*((result.popular, result.trends) for result in inputs.indexes), strict=True)
        common_inputs = CommonInputs(plan, parts.shard_count, user_files, popular, trends)
        common = pool.submit(_write_common, executor, common_inputs, parts)
        item_ids = RowFiles([graph.ids for graph in graphs[NodeType.ITEM]])
        if served_sample := previous_models.list_sample if previous_models else None:
            served_sample = replace(served_sample, addresses=(*served_sample.addresses, *server_addresses))
        quality_inputs = QualityInputs(list_inputs, RowFiles(_list_item_neighbors(ranks)), item_ids, served_sample)
        quality = pool.submit(executor.run_stage, "quality", measure_quality, quality_inputs, 1)

        encode_inputs = EncodeInputs(list_inputs, ranks, training.result(), RecordInputs(plan, graphs, None))
        _write_codes(executor, encode_inputs, parts)
        common.result()
        _write_item_lists(executor, list_inputs, ranks, parts)
        parts.add_quality(*quality.result()[0])
    neighbors = [file for rank in ranks for files in rank.neighbors for file in files.values()]
    operands = [(*graph.transitions, graph.degrees, graph.ids, graph.sampled_edges) for graph in all_graphs]
    executor.store.delete_files([*neighbors, *statistics, *chain(*histories, *operands)])


def build_graph(
    executor: Executor,
    source: EventSource | StoredAggregates,
    config: Config,
    *,
    build_id: str,
    log_offset: int,
    cut_time_ms: int,
    shard_count: int,
    budget_scale: float = 1.0,
    version_memory: int | None = None,
    attribute_records: AttributeRecords | None = None,
    previous: Manifest | None = None,
    server_addresses: tuple[str, ...] = (),
    holdout_cache: HoldoutCache | None = None,
    on_partial_manifest: Callable[[Manifest], object] = lambda _: None,
) -> Manifest:
    """Build the graph of the events in `source`. A `budget_scale` below 1 lowers the event, sampling and list budgets.

    `previous` is the served version, from which tuning and training start. `server_addresses` also have its sample.
    `version_memory` is what a server has for the version's files and tables. The item lists are pruned to fit it.
    `on_partial_manifest` receives each stage's serving files as soon as they exist. Any thread may call it.
    """
    if config.build.has_custom_encoder:
        executor.run_stage("check-encoder", check_encoder, config.build, 1)
    aggregates = source if isinstance(source, StoredAggregates) else merge_source(executor, source, config, cut_time_ms)
    event_budget = config.build.event_budget
    used_count = aggregates.used_event_count
    events = select_events(aggregates, config, min(event_budget or used_count, used_count) or 1)
    events = events._replace(event_types=list_engagement_types(config.events.weights))
    tuning_plan = plan_tuning(executor, events, config, previous, build_graph, holdout_cache)
    config = config.model_copy(update={"ranking": tuning_plan.ranking})
    if budget_scale < 1 and events.event_count > MIN_SCALED_EVENT_BUDGET:
        event_budget = max(int(budget_scale * events.event_count), MIN_SCALED_EVENT_BUDGET)
    indexed, event_budget = assign_bounded_indexes(executor, aggregates, config, event_budget, budget_scale)
    plan = indexed.plan
    ignored_event_counts = sum((Counter(result.ignored_event_counts) for result in indexed.aggregates), Counter[str]())
    ignored_event_counts |= Counter(aggregates.evicted_type_counts)
    attributes = build_attribute_columns(executor, attribute_records, log_offset, plan, indexed.indexes, version_memory)
    events, dislike_types = select_events(aggregates, config, event_budget), list_dislike_types(config.events.weights)
    dislike_inputs = DislikeInputs(events, dislike_types, plan.partition_count, shard_count)
    dislike_files, dislike_block_count = build_dislikes(executor, dislike_inputs)
    header = Manifest(
        serving_format_version=FORMAT_VERSION,
        export_format_version=EXPORT_FORMAT_VERSION,
        build_id=build_id,
        log_offset=log_offset,
        cut_time_ms=cut_time_ms,
        event_count=sum(result.event_count for result in indexed.aggregates),
        event_checksum=format_checksum(sum(result.event_checksum for result in indexed.aggregates)),
        ignored_event_counts=dict(sorted(ignored_event_counts.items())),
        user_count=plan.get_node_count(NodeType.USER),
        item_count=plan.get_node_count(NodeType.ITEM),
        event_weights=config.events.weights,
        seen_durations=config.events.seen_durations,
        dislike_block_count=dislike_block_count,
        ranking=StoredRanking.model_validate(plan.ranking),
        established_degree=plan.log.established_degree,
        budget_scale=budget_scale,
        replicated_memory=config.serving.replicated_memory,
        history_complete=not aggregates.unread_offset,
        event_budget=event_budget,
        is_budget_binding=events.limit != EventLimit(),
        retained_events=combine_retained_events(indexed.aggregates),
        attribute_offset=attributes.offset,
        attribute_names=list(attributes.names),
        common_files=[],
        shard_files=[[] for _ in range(shard_count)],
        export_files=[],
    )
    table_bytes = estimate_table_bytes(header.user_count, header.item_count, shard_count)
    table_bytes += estimate_feedback_bytes(header)
    parts = ManifestParts(header, version_memory, table_bytes, on_partial_manifest)
    if attributes.files:
        parts.add_serving_files("attributes", common=attributes.files)
    if dislike_files:
        parts.add_serving_files("user-dislikes", sharded=dislike_files)
    with threadpool_limits(1), ThreadPoolExecutor(1) as pool:  # A stage that ends must not lift the BLAS limit.
        replay = pool.submit(tuning_plan.finish)
        _write_outputs(executor, indexed, parts, previous.models if previous else None, server_addresses)
        ranking, tuning = replay.result()
    if aggregates is not source:
        executor.store.delete_files(aggregates.files)
    manifest, list_bytes = parts.merge_parts(), parts.get_stage_bytes("item-lists")
    image_bytes = max(compute_image_bytes(manifest, shard) for shard in range(shard_count))
    memory = VersionMemory(table_bytes, list_bytes, image_bytes - list_bytes, version_memory)
    return manifest.model_copy(
        update={"ranking": StoredRanking.model_validate(ranking), "tuning": tuning, "memory": memory}
    )

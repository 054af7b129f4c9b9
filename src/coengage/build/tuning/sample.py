"""The validation sample on which a build tunes its ranking parameters."""

from typing import NamedTuple

import numpy as np
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.build.executor import Store
from coengage.build.stages.aggregates import GraphEvents
from coengage.build.tuning.feedback import find_feedback_start
from coengage.config import Config
from coengage.config.events import get_weight_unit
from coengage.core.ranking_metrics import ItemLists
from coengage.core.rows import NeighborLists, Rows
from coengage.graph.aggregation import Aggregate, Histories, aggregate_events
from coengage.graph.lists import get_entry_positions, repeat_rows
from coengage.graph.sampling import truncate_histories
from coengage.graph.weights import find_trusted_users
from coengage.model.aggregation import DIMENSION, MAX_NEIGHBORS, gather_vectors, scatter_vectors
from coengage.model.encoder import normalize_rows
from coengage.model.quantizer import assign_user_codes, train_quantizer

MAX_SAMPLE_EVENTS = 3_000_000
MIN_VALIDATION_USERS = 300
MAX_VALIDATION_USERS = 8000
MAX_CLUSTERED_USERS = 50_000  # The first users get codes. The validation users are among them.
HELD_OUT_SHARE = 0.2
# A sample of users thins out every item's engagers. This median degree is needed to tune the graph's parameters.
MIN_GRAPH_DEGREE = 16
_ITERATION_COUNT = 4
_MIN_VARIANCE_RATIO = 1e-5  # The U-I matrix can have a rank below DIMENSION.


class ValidationSample(NamedTuple):
    item_ids: Rows
    histories: Histories  # Of all sampled users, without the held-out items. The weight unit is 1.
    users: NDArray[np.int64]  # The validation users.
    user_ids: Rows
    user_histories: Histories
    held_out: ItemLists  # An item that is in no history has the index `item_ids.row_count`.
    held_out_times: NDArray[np.int64]


def _select_entries(histories: Histories, is_selected: NDArray[np.bool_]) -> Histories:
    """Return the selected entries, without the users that have none."""
    selected = histories.select_entries(is_selected)
    return selected._replace(offsets=np.unique(selected.offsets))


def hold_out_items(aggregate: Aggregate) -> ValidationSample:
    """Hold out the newest items of some users. Both users and items of equal time are in pseudorandom order."""
    offsets, degrees = aggregate.histories.offsets, np.diff(aggregate.histories.offsets)
    is_eligible = (degrees > 1) & find_trusted_users(aggregate.histories)
    users = np.flatnonzero(is_eligible[:MAX_CLUSTERED_USERS])[:MAX_VALIDATION_USERS]
    held_out_counts = np.zeros_like(degrees)
    held_out_counts[users] = np.maximum(degrees[users] * HELD_OUT_SHARE, 1)
    is_held_out = get_entry_positions(offsets) < repeat_rows(held_out_counts, offsets)

    items = np.flatnonzero(np.bincount(aggregate.histories.items[~is_held_out]))
    item_indexes = np.full(aggregate.items.ids.row_count, len(items), np.uint32)
    item_indexes[items] = np.arange(len(items))
    histories = aggregate.histories._replace(items=item_indexes[aggregate.histories.items])
    return ValidationSample(
        aggregate.items.ids.take(items),
        _select_entries(histories, ~is_held_out),
        users,
        aggregate.users.ids.take(users),
        _select_entries(histories, repeat_rows(held_out_counts > 0, offsets) & ~is_held_out),
        ItemLists(*_select_entries(histories, is_held_out)[:2]),
        histories.timestamps[is_held_out],
    )


def get_sample_share(source: GraphEvents) -> float:
    """Return the share of the users whose events tuning reads."""
    return min(min(MAX_SAMPLE_EVENTS, source.max_tuning_events) / source.event_count, 1.0)


class OrganicSample(NamedTuple):
    aggregate: Aggregate
    feedback_start_ms: int | None  # The sample ends before this time.


def read_organic_sample(store: Store, source: GraphEvents, config: Config) -> OrganicSample:
    """Return the sampled users' events, without those that follow our recommendations."""
    events = source.read_events(store, get_sample_share(source))
    aggregate = aggregate_events(events, config.events.weights)
    if feedback_start_ms := find_feedback_start(aggregate.histories):
        events = events.filter(pc.field("acknowledged_at") < feedback_start_ms)
        aggregate = aggregate_events(events, config.events.weights)
    return OrganicSample(aggregate, feedback_start_ms)


class SampleProperties(NamedTuple):
    time_span: float
    feedback_start_ms: int | None  # The sample ends before this time.
    resembles_graph: bool


def read_validation_sample(
    store: Store, source: GraphEvents, config: Config
) -> tuple[ValidationSample, SampleProperties] | None:
    """Return None if the log is too small to tell parameter values apart."""
    aggregate, feedback_start_ms = read_organic_sample(store, source, config)
    aggregate.histories.weights[:] /= np.float64(get_weight_unit(config.events.weights))
    sample = hold_out_items(aggregate)
    if len(sample.users) < MIN_VALIDATION_USERS:
        return None
    items = sample.histories.items
    degree = float(np.median(np.bincount(items)[items])) if get_sample_share(source) < 1 else np.inf
    return sample, SampleProperties(compute_time_span(sample.histories), feedback_start_ms, degree >= MIN_GRAPH_DEGREE)


def compute_time_span(histories: Histories) -> float:
    """Return the seconds between the 5th and the 95th percentile of the known times."""
    times = histories.timestamps
    return float(np.ptp(np.quantile(times[times > 0], [0.05, 0.95])) / 1000) if times.any() else 0.0


def get_clustered_histories(sample: ValidationSample) -> Histories:
    offsets = sample.histories.offsets[: MAX_CLUSTERED_USERS + 1]
    return Histories._make([offsets, *(column[: offsets[-1]] for column in sample.histories[1:])])


def cluster_users(histories: Histories) -> NDArray[np.uint32]:
    """Return the users' codes. Subspace iteration on the U-I matrix replaces the encoder, at a tenth of its cost."""
    degrees = np.bincount(histories.items).astype(np.float32)
    offsets, items, *_ = truncate_histories(histories, MAX_NEIGHBORS)
    edges, users = NeighborLists(offsets, items, degrees[items] ** -0.5), np.arange(len(offsets) - 1, dtype=np.uint32)
    vectors = np.random.default_rng(0).standard_normal((len(users), DIMENSION), np.float32)
    for _ in range(_ITERATION_COUNT):
        item_vectors = np.zeros((len(degrees), DIMENSION), np.float32)
        scatter_vectors(edges, users, vectors, np.ones_like(degrees), item_vectors)
        vectors, _ = normalize_rows(gather_vectors(edges, users, item_vectors))
        variances, axes = np.linalg.eigh(vectors.T @ vectors)
        vectors, _ = normalize_rows(vectors @ (axes / np.sqrt(variances.clip(variances[-1] * _MIN_VARIANCE_RATIO))))
    return assign_user_codes(train_quantizer(vectors, len(users), 0), vectors, users.astype(np.uint64))

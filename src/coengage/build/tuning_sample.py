"""The validation sample on which a build tunes its ranking parameters."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.build.executor import Store
from coengage.build.tables import write_columns
from coengage.core.config import Config
from coengage.core.events import LOGGED_EVENT_SCHEMA, EventSource
from coengage.core.files import FileReference
from coengage.core.ranking_metrics import ItemLists
from coengage.core.rows import Rows, compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.graph.aggregation import Aggregate, Histories, aggregate_events
from coengage.graph.lists import get_entry_positions, repeat_rows
from coengage.graph.weights import find_trusted_users

MAX_SAMPLE_EVENTS = 3_000_000
MIN_VALIDATION_USERS = 300
MAX_VALIDATION_USERS = 8000
HELD_OUT_SHARE = 0.2
# A sample of users thins out every item's engagers. Below this median degree it no longer resembles the graph.
MIN_SAMPLED_DEGREE = 16


class ValidationSample(NamedTuple):
    item_ids: Rows
    histories: Histories  # Of all sampled users, without the held-out items.
    users: NDArray[np.int64]  # The validation users.
    user_ids: Rows
    user_histories: Histories
    held_out: ItemLists  # An item that is in no history has the index `item_ids.row_count`.


class SampleSummary(NamedTuple):
    file: FileReference
    time_span: float  # Seconds between the 5th and the 95th percentile of the known times.


def _select_entries(histories: Histories, is_selected: NDArray[np.bool_]) -> Histories:
    """Return the selected entries, without the users that have none."""
    offsets = np.unique(compute_offsets(is_selected)[histories.offsets])
    return Histories(
        offsets, histories.items[is_selected], histories.weights[is_selected], histories.timestamps[is_selected]
    )


def hold_out_items(aggregate: Aggregate) -> ValidationSample:
    """Hold out the newest items of some users. Both users and items of equal time are in pseudorandom order."""
    offsets, degrees = aggregate.histories.offsets, np.diff(aggregate.histories.offsets)
    users = np.flatnonzero((degrees > 1) & find_trusted_users(aggregate.histories))[:MAX_VALIDATION_USERS]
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
    )


def write_validation_sample(store: Store, inputs: tuple[EventSource, Config], task: int) -> SampleSummary | None:
    """Return None if the log is too small, or its sample too sparse, to tell parameter values apart."""
    source, config = inputs
    slot_count = min(SLOT_COUNT * MAX_SAMPLE_EVENTS // source.row_count, SLOT_COUNT)
    events = pa.concat_tables([LOGGED_EVENT_SCHEMA.empty_table(), *source.read_events(range(slot_count))])
    sample = hold_out_items(aggregate_events(events, config.events.weights))
    if len(sample.users) < MIN_VALIDATION_USERS:
        return None
    items, times = sample.histories.items, sample.histories.timestamps
    if slot_count < SLOT_COUNT and np.median(np.bincount(items)[items]) < MIN_SAMPLED_DEGREE:
        return None
    time_span = np.ptp(np.quantile(times[times > 0], [0.05, 0.95])) / 1000 if times.any() else 0
    return SampleSummary(write_columns(store, "validation-sample", task, sample), float(time_span))

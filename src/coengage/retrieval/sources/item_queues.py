"""U2I2I: what users engaged with next to the request's newest items, in live traffic."""

from typing import Any

from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.lane_compression import store_lanes
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.jit.vectors import LANE_COUNT, count_lanes, load_halves
from coengage.live.item_queues import (
    MAX_QUEUE_LEVEL,
    QUEUE_LENGTH,
    ItemQueues,
    get_queue_start,
    get_queue_tag,
)
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.requests import U2I2I
from coengage.retrieval.scoring.accumulator import normalize_values
from coengage.retrieval.seeds import MAX_QUEUE_SEEDS

BIT = U2I2I
MAX_ENTRIES = 2 * MAX_QUEUE_SEEDS * QUEUE_LENGTH
MIN_QUEUE_WEIGHT = 32  # A lighter queue is normalized as if it had this many full entries, so that a few weigh little.


@compile_inline
def get_weight(context: Context) -> float:
    return context.ranking.item_queue_weight


@compile_inline
def plan_reads(context: Context, request: RequestState) -> None:
    queues = context.live.item_queues
    for row in range(len(request.queue_seeds)):
        start = get_queue_start(queues, request.queue_seeds[row].queue_id)
        for cell in range(0, QUEUE_LENGTH, CACHE_LINE_SIZE // 8):
            prefetch_element(queues.words, start + cell)


@compile_inline
def _load_cells(queues: ItemQueues, queue_id: int, cell: int) -> tuple[Any, Any, int]:
    """Return the keys, the levels, and the lanes that hold an entry of this item."""
    keys, tags_and_levels = load_halves(queues.words, get_queue_start(queues, queue_id) + cell)
    levels = tags_and_levels & MAX_QUEUE_LEVEL
    return keys, levels, (levels != 0) & (tags_and_levels >> 8 == get_queue_tag(queue_id))


@compile_helper
def has_queue_entries(queues: ItemQueues, queue_id: int) -> bool:
    lanes = 0
    for cell in range(0, QUEUE_LENGTH, LANE_COUNT):
        lanes |= _load_cells(queues, queue_id, cell)[2]
    return lanes != 0


@compile_inline
def stage_queue(context: Context, queue_id: int) -> None:
    accumulator, end = context.accumulator, context.accumulator.end
    for cell in range(0, QUEUE_LENGTH, LANE_COUNT):
        keys, levels, lanes = _load_cells(context.live.item_queues, queue_id, cell)
        store_lanes(accumulator.keys, end, keys, lanes)
        store_lanes(accumulator.values, end, levels * levels, lanes)
        end += count_lanes(lanes)
    accumulator.end = end


@compile_helper
def stage_entries(context: Context, request: RequestState, share: float) -> None:
    accumulator, seeds, total_weight = context.accumulator, request.queue_seeds, 0.0
    for row in range(len(seeds)):
        total_weight += seeds[row].weight
    for row in range(len(seeds)):
        start = accumulator.end
        stage_queue(context, seeds[row].queue_id)
        seed_share = share * seeds[row].weight / total_weight
        normalize_values(accumulator, start, seed_share, MIN_QUEUE_WEIGHT * MAX_QUEUE_LEVEL**2)

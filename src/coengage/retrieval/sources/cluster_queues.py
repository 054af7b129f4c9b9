"""U2U2I: what the users of the request's cluster engaged with during the pool window."""

import math

from coengage.index.formats import CODE_COUNT, NO_INDEX
from coengage.index.tables import get_code
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.lane_compression import store_lanes
from coengage.jit.types import Array
from coengage.jit.vectors import ALL_LANES, count_lanes
from coengage.live.pool import (
    BLOCK_LENGTH,
    MAX_POOL_LEVEL,
    PROTECTED_SECONDS,
    STRIPE_COUNT,
    count_overflow_blocks,
    get_first_level_block,
    get_word_index,
    has_evicted_active_user,
    load_block,
    prefetch_block,
)
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.requests import U2U2I
from coengage.retrieval.scoring.accumulator import (
    Accumulator,
    normalize_values,
)

BIT = U2U2I
MAX_ENTRIES = 2 * BLOCK_LENGTH * STRIPE_COUNT
MIN_POOL_WEIGHT = 32  # A lighter pool is normalized as if it had this many full entries, so that a few weigh little.
_ENTRY_LANES = ALL_LANES - 1  # Of a block that starts with a header.
_FULL_LEVEL_FACTOR = 256


@compile_inline
def get_weight(context: Context) -> float:
    return context.ranking.pool_weight


@compile_inline
def _get_stripe(context: Context, request: RequestState, number: int) -> int:
    """If there are over STRIPE_COUNT stripes, the user and the time select that many."""
    stripe_count = context.live.pool.stripe_count
    if stripe_count == STRIPE_COUNT:
        return number
    return (((request.profile.id_hash >> 16) & 0xFFFF) + context.live.clock.now_ms // 1000 + number) % stripe_count


@compile_inline
def plan_reads(context: Context, request: RequestState) -> None:
    pool = context.live.pool
    for number in range(STRIPE_COUNT if request.cluster != NO_INDEX else 0):
        prefetch_block(pool.words[get_word_index(pool, request.cluster, _get_stripe(context, request, number), 0) :])


@compile_inline
def _stage_block(accumulator: Accumulator, block: Array[int], lanes: int, now: int, max_age: int, factor: int) -> None:
    """Append the entries in `lanes` that are at most `max_age` old, at `factor / 256` of their levels."""
    keys, levels, ages = load_block(block, now)
    lanes &= (levels != 0) & (ages <= max_age)
    levels = (levels * factor + 255) >> 8
    store_lanes(accumulator.keys, accumulator.end, keys, lanes)
    store_lanes(accumulator.values, accumulator.end, levels * levels, lanes)
    accumulator.end += count_lanes(lanes)


@compile_inline
def _get_fill_block(context: Context, request: RequestState, column: int, stripe: int) -> Array[int]:
    """Return the block of a probe cluster, or of the first-level cluster after the last code, or no words."""
    pool, cluster = context.live.pool, get_code(request.profile.codes, column)
    if column == CODE_COUNT:
        return get_first_level_block(pool, request.cluster, stripe)
    return pool.words[:0] if cluster == NO_INDEX else pool.words[get_word_index(pool, cluster, stripe, 0) :]


@compile_inline
def _get_overflow_block(context: Context, request: RequestState, stripe: int, now: int) -> Array[int]:
    """Return the overflow block that the user and the time select, or no words."""
    pool = context.live.pool
    block_count = count_overflow_blocks(pool.words[get_word_index(pool, request.cluster, stripe, 0)])
    if block_count == 0:
        return pool.words[:0]
    position = BLOCK_LENGTH * (1 + ((request.profile.id_hash & 0xFFFF) + now) % block_count)
    return pool.words[get_word_index(pool, request.cluster, stripe, position) :]


@compile_helper
def _prefetch_other_blocks(context: Context, request: RequestState, now: int) -> None:
    pool = context.live.pool
    for number in range(STRIPE_COUNT):
        stripe = _get_stripe(context, request, number)
        _, levels, ages = load_block(pool.words[get_word_index(pool, request.cluster, stripe, 0) :], now)
        prefetch_block(_get_overflow_block(context, request, stripe, now))
        if (levels != 0) & (ages <= pool.window) & _ENTRY_LANES != _ENTRY_LANES:
            for column in range(1, CODE_COUNT + 1):
                prefetch_block(_get_fill_block(context, request, column, stripe))


@compile_helper
def stage_entries(context: Context, request: RequestState, share: float) -> None:
    """A short stripe is filled from the probe clusters and the first-level cluster, at the probe weight."""
    if request.cluster == NO_INDEX:
        return
    pool, accumulator, now = context.live.pool, context.accumulator, context.live.clock.now_ms // 1000
    start, probe_factor = accumulator.end, round(_FULL_LEVEL_FACTOR * math.sqrt(context.ranking.probe_weight))
    _prefetch_other_blocks(context, request, now)
    for number in range(STRIPE_COUNT):
        stripe = _get_stripe(context, request, number)
        block, full_end = (
            pool.words[get_word_index(pool, request.cluster, stripe, 0) :],
            accumulator.end + BLOCK_LENGTH - 1,
        )
        _stage_block(accumulator, block, _ENTRY_LANES, now, pool.window, _FULL_LEVEL_FACTOR)
        request.is_degraded |= has_evicted_active_user(block[0], now)
        block = _get_overflow_block(context, request, stripe, now)
        if len(block) != 0:
            _stage_block(accumulator, block, ALL_LANES, now, min(pool.window, PROTECTED_SECONDS), _FULL_LEVEL_FACTOR)
        column = 1
        while accumulator.end < full_end and column <= CODE_COUNT and probe_factor != 0:
            block = _get_fill_block(context, request, column, stripe)
            if len(block) != 0:
                _stage_block(accumulator, block, _ENTRY_LANES, now, pool.window, probe_factor)
                accumulator.end = min(accumulator.end, full_end)
            column += 1
    normalize_values(accumulator, start, share, MIN_POOL_WEIGHT * MAX_POOL_LEVEL**2)

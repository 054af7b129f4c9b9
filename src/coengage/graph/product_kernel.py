"""The kernel of the capped products: it sums each source's terms by column, and keeps the heaviest columns.

Most of a source's columns have one term, and few are kept. So terms are first added to buckets without keys. A bucket's
sum bounds the sums of its columns, and only the terms of heavy buckets enter the hash table. That changes no result.
See journal/decisions/build/pruned-product.md.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NeighborLists
from coengage.graph.lists import sum_rows
from coengage.graph.packing import (
    CODES_PER_OCTAVE,
    MIN_ENTRY_BYTES,
    ROW_HEADER_SIZE,
    SCORE_SHIFT,
    WORD_BITS,
    read_row_header,
)
from coengage.graph.selection import (
    ListArrays,
    TopLists,
    allocate_top_lists,
    append_top,
    count_heavy_weights,
    find_threshold,
    pad_weights,
    round_up_to_power_of_two,
)
from coengage.jit.arrays import as_bytes, as_uint16, copy_elements, fill_array, prefetch_element
from coengage.jit.columns import allocate_struct, create_struct
from coengage.jit.float_lanes import OCTAVE, divide_lanes, fill_floats, multiply_add, multiply_lanes_add, raise_two
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline, load_u32, prefetch, to_int64
from coengage.jit.lane_compression import store_lanes
from coengage.jit.lane_loads import load_word_lanes, look_up_lanes
from coengage.jit.types import Array, Float32, Struct, UInt16, UInt32
from coengage.jit.vectors import (
    LANE_COUNT,
    count_lanes,
    fill_lanes,
    load_vector,
    order_vectors,
    replace_lanes,
    store_vector,
)

_PREFETCH_DISTANCE, _TRANSLATION_BATCH_SIZE = 6, 128  # In rows.
_PREFETCH_END = _PREFETCH_DISTANCE + _TRANSLATION_BATCH_SIZE
_MIN_TERMS_PER_KEPT_COLUMN = 6  # A source with fewer terms is not pruned.
_BOUND_RATIO_STEP = 1.01  # A failed threshold raises `bound_ratio` by 20 steps, and every source lowers it by one.
_MAX_BOUND_COUNT = 4096  # Their bitmap has 8 vectors.
_CACHED_BUCKET_COUNT = 1 << 15  # Beyond this count, a source has fewer buckets than terms.
_BATCH_SIZE = 1024  # A source that is not pruned decodes about this many terms at a time.
_SLOTS_PER_TERM, _MIN_SLOT_COUNT = 3, 4096  # The smallest table fits in the L1 cache.


class Block(Struct):
    """References (products.py) whose rows were fetched."""

    offsets: Array[int]
    addresses: Array[int]
    sizes: Array[int]
    weights: Array[Float32]
    time_positions: Array[UInt16]
    repeat_weights: Array[Float32]
    prior_weights: Array[Float32]


class _Sources(Struct):
    addend: ListArrays
    excluded: Array[UInt32]
    caps: Array[int]
    term_counts: Array[int]  # Upper bounds.
    is_pruned: Array[bool]
    proximity: Array[Float32]  # With LANE_COUNT more copies of each end.


class _Terms(Struct):
    columns: Array[UInt32]
    values: Array[Float32]
    first_values: Array[Float32]  # Replace `values` in a column's first term.
    bitmap: Array[UInt32]  # Scratch space.


class _Sums(Struct):
    """A source's distinct columns, and a hash table with linear probing. Node indexes are their own hash."""

    slots: Array[UInt32]  # `first_entry` plus a position in `columns`. A lower value is an earlier source's.
    columns: Array[UInt32]  # The first is the excluded column.
    values: Array[Float32]
    first_entry: int
    count: int
    mask: int
    bound_ratio: float  # The bounds per kept column that must reach the next threshold.


@compile_inline
def _prefetch_rows(addresses: Array[int], sizes: Array[int], reference: int) -> None:
    if reference % _TRANSLATION_BATCH_SIZE == 0:  # TLB misses overlap only in a loop that does little else.
        for index in range(min(reference + _PREFETCH_DISTANCE, len(sizes)), min(reference + _PREFETCH_END, len(sizes))):
            prefetch(addresses[index])
    next_reference = min(reference + _PREFETCH_DISTANCE, len(sizes) - 1)
    for line in range(1, 5):
        prefetch(addresses[next_reference] + min(64 * line, sizes[next_reference] - 1))


@compile_inline
def _load_proximity(proximity: Array[Float32], distance: int, steps: int, lanes: int, scratch: Array[Float32]) -> Any:
    """Return the factors of the `lanes` that follow `distance`. `steps` marks those whose time differs."""
    if steps | 1 == lanes:
        return load_vector(proximity, min(max(distance + (steps & 1), 0), len(proximity) - LANE_COUNT))
    for lane in range(LANE_COUNT):
        distance += steps >> lane & 1
        scratch[lane] = proximity[min(max(distance, 0), len(proximity) - 1)]
    return load_vector(scratch, 0)


@compile_helper
def _decode_rows(
    block: Block, reference: int, end: int, proximity: Array[Float32], terms: _Terms, count: int, min_count: int
) -> tuple[int, int]:
    """Append the terms of rows until their `count` reaches `min_count`. Return both positions."""
    addresses, sizes, columns, values, first_values = (
        block.addresses,
        block.sizes,
        terms.columns,
        terms.values,
        terms.first_values,
    )
    first_weights, repeat_weights, prior_weights = block.weights, block.repeat_weights, block.prior_weights
    repeat_weights = repeat_weights if len(repeat_weights) else first_weights
    time_bits, zeros = int(len(proximity) > 0), fill_lanes(0)
    while reference < end and count < min_count:
        _prefetch_rows(addresses, sizes, reference)
        index_bits, plane_count, base_code = read_row_header(addresses[reference])
        address, byte_count = addresses[reference] + ROW_HEADER_SIZE, sizes[reference] - ROW_HEADER_SIZE
        length, bit = byte_count >> 2, 0
        if plane_count:
            length = to_int64(np.uint32(8 * byte_count) // np.uint32(WORD_BITS + plane_count))
        first_weight, repeat_weight = first_weights[reference], repeat_weights[reference]
        distance = len(proximity) // 2 - block.time_positions[reference] if time_bits else 0
        for entry in range(0, length, LANE_COUNT):
            lanes, term = (1 << min(length - entry, LANE_COUNT)) - 1, count + entry
            words = load_word_lanes(address + byte_count - MIN_ENTRY_BYTES * (length - entry), lanes)
            high_bits = words >> 1 >> index_bits - 1
            for plane in range(plane_count):
                mask = load_u32(address + (bit >> 3)) >> (bit & 7) & lanes
                high_bits = high_bits + replace_lanes(zeros, mask, 1 << WORD_BITS - index_bits + plane)
                bit += min(length - entry, LANE_COUNT)
            weights = raise_two(((high_bits >> time_bits) + base_code) * (-OCTAVE // CODES_PER_OCTAVE))
            if time_bits:
                steps = (high_bits & 1) == 1
                weights = multiply_lanes_add(
                    weights, _load_proximity(proximity, distance, steps, lanes, values[term:]), zeros
                )
                distance += count_lanes(steps)
            priors = divide_lanes(fill_floats(prior_weights[reference]), weights) if len(prior_weights) else zeros
            store_vector(columns, term, words & (1 << index_bits) - 1)
            store_vector(values, term, multiply_add(weights, repeat_weight, zeros))
            store_vector(first_values, term, multiply_add(weights, first_weight, priors))
        reference, count = reference + 1, count + length
    return reference, count


@compile_inline
def _clear_sums(sums: _Sums, term_count: int, excluded: int) -> None:
    sums.first_entry += sums.count
    if sums.first_entry + len(sums.columns) >= 1 << 32:
        fill_array(as_bytes(sums.slots), 0)
        sums.first_entry = 1
    slot_count = round_up_to_power_of_two(max(_SLOTS_PER_TERM * term_count, _MIN_SLOT_COUNT))
    sums.count, sums.mask = 1, min(slot_count, len(sums.slots)) - 1
    sums.slots[excluded & sums.mask], sums.columns[0] = sums.first_entry, excluded


@compile_helper
def _add_terms(sums: _Sums, terms: _Terms, term_count: int) -> None:
    """One rarely taken branch replaces an unpredictable one between a new and a known column."""
    slots, columns, values = sums.slots, sums.columns, sums.values
    term_columns, term_values, first_values = terms.columns, terms.values, terms.first_values
    first_entry, count, mask = sums.first_entry, sums.count, sums.mask
    for term in range(term_count):
        prefetch_element(slots, term_columns[term + LANE_COUNT // 2] & mask)
        columns[count] = slot = column = term_columns[term]
        while True:
            slot &= mask
            position = to_int64(min(np.uint64(slots[slot] - first_entry), np.uint64(count)))
            if columns[position] == column:
                break
            slot += 1
        slots[slot] = first_entry + position
        values[position] += term_values[term]
        values[count] = first_values[term]
        count += position == count
    sums.count = count


@compile_inline
def _sum_buckets(terms: _Terms, term_count: int, buckets: Array[Float32]) -> Array[Float32]:
    """Return bounds of the columns' sums, by their low bits."""
    columns, values, first_values = terms.columns, terms.values, terms.first_values
    buckets = buckets[: round_up_to_power_of_two(min(term_count, max(_CACHED_BUCKET_COUNT, term_count // 2)))]
    fill_array(as_bytes(buckets), 0)
    for term in range(term_count):
        buckets[columns[term] & len(buckets) - 1] += max(values[term], first_values[term])
    for block in range(_MAX_BOUND_COUNT, len(buckets), LANE_COUNT):
        target = block % _MAX_BOUND_COUNT
        store_vector(buckets, target, order_vectors(load_vector(buckets, target), load_vector(buckets, block))[0])
    return buckets[:_MAX_BOUND_COUNT]


@compile_inline
def _select_terms(terms: _Terms, term_count: int, bounds: Array[Float32], threshold: int, heavy: _Terms) -> int:
    """Copy the terms whose bound reaches `threshold`, and return their count."""
    bitmap, count = as_uint16(heavy.bitmap), 0
    for block in range(0, len(bounds), LANE_COUNT):
        bitmap[block // LANE_COUNT] = load_vector(bounds, block) >= threshold << SCORE_SHIFT
    for block in range(0, term_count, LANE_COUNT):
        columns = load_vector(terms.columns, block)
        words = look_up_lanes(heavy.bitmap[: max(len(bounds) >> 5, LANE_COUNT)], (columns & len(bounds) - 1) >> 5)
        lanes = (words >> (columns & min(len(bounds) - 1, 31)) & 1 == 1) & (
            1 << min(term_count - block, LANE_COUNT)
        ) - 1
        store_lanes(heavy.columns, count, columns, lanes)
        store_lanes(heavy.values, count, load_vector(terms.values, block), lanes)
        store_lanes(heavy.first_values, count, load_vector(terms.first_values, block), lanes)
        count += count_lanes(lanes)
    return count


@compile_helper
def _add_heavy_terms(
    sums: _Sums, terms: _Terms, term_count: int, heavy: _Terms, buckets: Array[Float32], cap: int, excluded: int
) -> None:
    """Add the terms of all columns that can be among the heaviest `cap`."""
    sums.bound_ratio = min(max(sums.bound_ratio / _BOUND_RATIO_STEP, 1), _MIN_TERMS_PER_KEPT_COLUMN)
    bounds, bound_count = _sum_buckets(terms, term_count, buckets), int(sums.bound_ratio * cap) + 1
    while True:  # Until `cap` sums reach the threshold, which no pruned column does.
        threshold = find_threshold(bounds, bound_count, bound_count * 9 // 8)[0]
        count = _select_terms(terms, term_count, bounds, threshold, heavy)
        _clear_sums(sums, count, excluded)
        _add_terms(sums, heavy, count)
        if not threshold or count_heavy_weights(pad_weights(sums.values[1:], sums.count - 1), threshold) >= cap:
            return
        bound_count, sums.bound_ratio = 2 * bound_count, sums.bound_ratio * _BOUND_RATIO_STEP**20


@compile_entry
def _multiply_sources(
    block: Block,
    sources: _Sources,
    terms: _Terms,
    heavy: _Terms,
    buckets: Array[Float32],
    sums: _Sums,
    output: TopLists,
) -> None:
    addend = sources.addend
    for source in range(len(sources.caps)):
        cap, excluded, term_count = sources.caps[source], sources.excluded[source], sources.term_counts[source]
        start, count = addend.offsets[source], addend.offsets[source + 1] - addend.offsets[source]
        copy_elements(terms.columns, addend.indexes[start:], count)
        copy_elements(terms.values, addend.weights[start:], count)
        copy_elements(terms.first_values, addend.weights[start:], count)
        reference, end = block.offsets[source], block.offsets[source + 1]
        is_pruned = sources.is_pruned[source]
        _clear_sums(sums, term_count, excluded)
        while reference < end:
            min_count = term_count + 1 if is_pruned else count + _BATCH_SIZE
            reference, count = _decode_rows(block, reference, end, sources.proximity, terms, count, min_count)
            if reference < end and not is_pruned:
                _add_terms(sums, terms, count)
                count = 0
        if is_pruned:
            _add_heavy_terms(sums, terms, count, heavy, buckets, cap, excluded)
        else:
            _add_terms(sums, terms, count)
        append_top(output, source, sums.columns[1:], pad_weights(sums.values[1:], sums.count - 1), cap)


def multiply_block(
    block: Block,
    proximity: NDArray[np.float32],
    addend: NeighborLists,
    excluded: NDArray[np.uint32],
    caps: NDArray[np.int64],
    column_count: int,
) -> NeighborLists:
    """Return the lists of the sources of `block`. See `multiply_capped`."""
    sizes, addend_lengths = block.sizes.values, np.diff(addend.offsets)
    term_counts = sum_rows(sizes, block.offsets.values) // MIN_ENTRY_BYTES + addend_lengths
    caps = np.minimum(caps, np.minimum(term_counts, column_count))
    # With more terms than columns, few buckets stay light, and the terms would need more memory than the sums.
    is_pruned = (term_counts > _MIN_TERMS_PER_KEPT_COLUMN * caps) & (term_counts <= column_count)
    proximity = np.pad(proximity, LANE_COUNT, "edge") if len(proximity) else proximity
    arguments = create_struct(ListArrays, *addend), excluded, caps, term_counts, is_pruned, proximity
    batch_size = _BATCH_SIZE + sizes.max(initial=0) // MIN_ENTRY_BYTES + addend_lengths.max(initial=0)
    term_capacity = int(max(term_counts.max(initial=0, where=is_pruned), batch_size)) + LANE_COUNT
    terms, heavy = allocate_struct(_Terms, term_capacity), allocate_struct(_Terms, term_capacity)
    buckets = Array[Float32](Float32, np.empty(2 * term_capacity, np.float32))
    # A table with a slot for each column has no collisions.
    capacity = int(min(term_counts.max(initial=0), column_count)) + 2 * LANE_COUNT
    slot_count = 1 << min(max(_SLOTS_PER_TERM * capacity, _MIN_SLOT_COUNT), column_count + 1).bit_length()
    arrays = np.zeros(slot_count, np.uint32), np.empty(capacity, np.uint32), np.zeros(capacity, np.float32)
    sums, output = create_struct(_Sums, *arrays, 1), allocate_top_lists(caps)
    _multiply_sources(block, create_struct(_Sources, *arguments), terms, heavy, buckets, sums, output)
    return output.get_lists()

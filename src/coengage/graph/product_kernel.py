"""The kernel of the capped products: it sums each source's terms by column, and keeps the heaviest columns.

Most of a source's columns have one term, and few are kept. So terms are first added to buckets without keys. A bucket's
sum bounds the sums of its columns, and only the terms of heavy buckets enter the hash table. That changes no result.
See journal/decisions/build/pruned-product.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NO_INDEX, NeighborLists
from coengage.graph.lists import slice_rows, sum_rows
from coengage.graph.packing import CODE_WEIGHTS, MIN_ENTRY_BYTES, SCORE_SHIFT, get_entry_format
from coengage.graph.selection import Candidates, allocate_candidates, write_top
from coengage.jit.compile import compile_kernel
from coengage.jit.intrinsics import compile_helper, compile_inline, load_u8, load_u32, prefetch

_PREFETCH_DISTANCE = 6  # In rows.
_MIN_TERMS_PER_KEPT_COLUMN = 6  # A source with fewer terms is not pruned.
_BUCKETS_PER_KEPT_COLUMN = 1.6  # That must reach the first threshold.
_BUCKETS_PER_TERM = 2
_CACHED_BUCKET_COUNT = 1 << 15  # Beyond this count, a source has fewer buckets per term.
_THRESHOLD_STEP = 4 << 23  # A factor of 16, in the bits of a float32.
_THRESHOLD_BISECTIONS = 4
_BOUND_MARGIN = np.float32(1.001)  # Covers the rounding of a correction.


class Block(NamedTuple):
    """References whose rows were fetched, as address ranges."""

    offsets: NDArray[np.int64]
    starts: NDArray[np.int64]
    ends: NDArray[np.int64]
    weights: NDArray[np.float32]
    time_positions: NDArray[np.uint16]
    repeat_weights: NDArray[np.float32]
    prior_weights: NDArray[np.float32]


class _Sources(NamedTuple):
    addend: NeighborLists
    excluded: NDArray[np.uint32]
    caps: NDArray[np.int64]
    slot_counts: NDArray[np.int64]  # Powers of two.
    bucket_counts: NDArray[np.int64]  # Powers of two, or 0 for a source that is not pruned.


class _Terms(NamedTuple):
    columns: NDArray[np.uint32]
    values: NDArray[np.float32]
    corrections: NDArray[np.float32]  # Of a sampled source only. A column's first term adds its correction.
    selected: NDArray[np.uint32]  # The indexes of the terms to sum.


class _Table(NamedTuple):
    """A hash table with linear probing. Node indexes are ranks of hashes, so they are their own hash."""

    keys: NDArray[np.uint32]
    sums: NDArray[np.float32]
    used_slots: NDArray[np.uint32]


@compile_inline
def _prefetch_row(block: Block, reference: int) -> None:
    next_start = block.starts[min(reference + _PREFETCH_DISTANCE, len(block.starts) - 1)]
    for line in range(6):
        prefetch(next_start + 64 * line)


@compile_inline
def _get_weights(block: Block, reference: int) -> tuple[np.float32, np.float32, np.float32]:
    """Return the weight, the repeat weight and the prior weight of `reference`."""
    weight = block.weights[reference]
    repeat_weight = block.repeat_weights[reference] if len(block.repeat_weights) else weight
    return weight, repeat_weight, block.prior_weights[reference] if len(block.prior_weights) else np.float32(0)


@compile_inline
def _get_first_distance(block: Block, reference: int, proximity: NDArray[np.float32]) -> int:
    """Return the index into `proximity` that precedes the first entry of the referenced row."""
    return len(proximity) // 2 - int(block.time_positions[reference]) if len(proximity) else 0


@compile_inline
def _get_proximity(proximity: NDArray[np.float32], distance: int) -> np.float32:
    return proximity[np.uint64(min(max(distance, 0), len(proximity) - 1))]


@compile_inline
def _load_entry(address: int, size: int) -> int:
    """The bits above the entry's `size` bytes are arbitrary."""
    return load_u32(address) | load_u8(address + size - 1) << 32


@compile_inline
def _add_term(table: _Table, mask: np.uint64, count: int, column: np.uint32, value: np.float32) -> int:
    """Add `value` to the sum of `column`, and return the new count of used slots. Its slot is `used_slots[count]`."""
    slot = np.uint64(column) & mask
    found_key = table.keys[slot]
    # One rarely taken branch, instead of an unpredictable one between a new and a known key.
    while min(found_key ^ column, found_key ^ np.uint32(NO_INDEX)) != 0:
        slot = (slot + np.uint64(1)) & mask
        found_key = table.keys[slot]
    table.keys[slot] = column
    table.sums[slot] += value
    table.used_slots[np.uint64(count)] = slot
    return count + (found_key == NO_INDEX)


@compile_inline
def _correct_first_term(table: _Table, count: int, new_count: int, correction: np.float32) -> None:
    """Add `correction` if `_add_term` has raised `count`, without an unpredictable branch."""
    table.sums[table.used_slots[np.uint64(count)]] += np.float32(new_count - count) * correction


@compile_inline
def _add_all_terms(
    table: _Table, mask: np.uint64, block: Block, addend: NeighborLists, source: int, proximity: NDArray[np.float32]
) -> int:
    """Return the count of used slots."""
    count = block.offsets[0]  # Zero. A literal would compile the callee twice.
    for entry in range(addend.offsets[source], addend.offsets[source + 1]):
        count = _add_term(table, mask, count, addend.indexes[entry], addend.weights[entry])
    time_bits = int(len(proximity) > 0)
    for reference in range(block.offsets[source], block.offsets[source + 1]):
        _prefetch_row(block, reference)
        row_weight, repeat_weight, prior_weight = _get_weights(block, reference)
        is_sampled = repeat_weight != row_weight or prior_weight > 0
        start, end = block.starts[reference], block.ends[reference]
        index_bits = load_u8(start) & 63
        index_mask, code_shift = (1 << index_bits) - 1, index_bits + time_bits
        size, code_mask, code_row = get_entry_format(index_bits, time_bits)
        distance = _get_first_distance(block, reference, proximity)
        start += 1
        while start < end:
            entry = _load_entry(start, size)
            weight = CODE_WEIGHTS[np.uint64(code_row), np.uint64(entry >> code_shift & code_mask)]
            if time_bits:
                distance += entry >> index_bits & 1
                weight *= _get_proximity(proximity, distance)
            term = repeat_weight * weight
            new_count = _add_term(table, mask, count, np.uint32(entry & index_mask), term)
            if is_sampled:
                _correct_first_term(table, count, new_count, row_weight * weight + prior_weight / weight - term)
            count = new_count
            start += size
    return int(count)


@compile_helper
def _decode_terms(
    terms: _Terms,
    bounds: NDArray[np.float32],
    block: Block,
    addend: NeighborLists,
    source: int,
    proximity: NDArray[np.float32],
    is_sampled: bool,
) -> int:
    """Fill `terms` and their buckets' `bounds`, and return the count of terms."""
    columns, values, corrections, _ = terms
    count, mask = np.uint64(0), np.uint64(len(bounds) - 1)
    bounds[:] = 0
    for entry in range(addend.offsets[source], addend.offsets[source + 1]):
        columns[count], values[count], corrections[count] = addend.indexes[entry], addend.weights[entry], 0
        count += np.uint64(1)
    time_bits = int(len(proximity) > 0)
    for reference in range(block.offsets[source], block.offsets[source + 1]):
        _prefetch_row(block, reference)
        row_weight, repeat_weight, prior_weight = _get_weights(block, reference)
        address, byte_count = block.starts[reference] + 1, block.ends[reference] - block.starts[reference] - 1
        index_bits = load_u8(address - 1) & 63
        size, code_mask, code_row = get_entry_format(index_bits, time_bits)
        index_mask, code_weights = (1 << index_bits) - 1, CODE_WEIGHTS[np.uint64(code_row)]
        first_term, count = count, count + np.uint64(byte_count // 4 if size == 4 else byte_count // 5)
        if time_bits:  # Short loops keep their variables in registers.
            distance = _get_first_distance(block, reference, proximity)
            for term in range(first_term, count):
                entry, address = _load_entry(address, size), address + size
                columns[term], high_bits = entry & index_mask, entry >> index_bits
                distance += high_bits & 1
                values[term] = code_weights[np.uint64(high_bits >> 1 & code_mask)] * _get_proximity(proximity, distance)
        else:
            for term in range(first_term, count):
                entry, address = _load_entry(address, size), address + size
                columns[term], values[term] = (
                    entry & index_mask,
                    code_weights[np.uint64(entry >> index_bits & code_mask)],
                )
        if is_sampled:
            for term in range(first_term, count):
                weight = values[term]
                corrections[term] = row_weight * weight + prior_weight / weight - repeat_weight * weight
        for term in range(first_term, count):
            values[term] *= repeat_weight
    for term in range(count):
        value = (values[term] + max(corrections[term], np.float32(0))) * _BOUND_MARGIN if is_sampled else values[term]
        bounds[np.uint64(columns[term]) & mask] += value
    return int(np.int64(count))


@compile_helper
def _is_sampled(block: Block, source: int) -> bool:
    is_sampled = len(block.prior_weights) > 0
    if len(block.repeat_weights):
        for reference in range(block.offsets[source], block.offsets[source + 1]):
            is_sampled |= block.repeat_weights[reference] != block.weights[reference]
    return is_sampled


@compile_helper
def _count_buckets(bound_bits: NDArray[np.int32], threshold: int) -> int:
    count, threshold_bits = np.int32(0), np.int32(threshold)
    for bucket in range(np.uint64(len(bound_bits))):
        count = np.int32(count + np.int32(bound_bits[bucket] >= threshold_bits))
    return int(count)


@compile_helper
def _find_threshold(bound_bits: NDArray[np.int32], bucket_count: int) -> int:
    """Return the bits of a stored score that at least `bucket_count` buckets reach, or 0. Each pass is vectorized."""
    max_bits = np.int32(0)
    for bucket in range(np.uint64(len(bound_bits))):
        max_bits = max(max_bits, bound_bits[bucket])
    step = _THRESHOLD_STEP
    threshold = max(int(max_bits) - step, 0)
    while threshold > 0 and _count_buckets(bound_bits, threshold) < bucket_count:
        threshold = max(threshold - step, 0)
    for _ in range(_THRESHOLD_BISECTIONS):
        step >>= 1
        threshold += step * (_count_buckets(bound_bits, threshold + step) >= bucket_count)
    return threshold >> SCORE_SHIFT << SCORE_SHIFT


@compile_helper
def _add_heavy_terms(
    table: _Table,
    mask: np.uint64,
    terms: _Terms,
    term_count: int,
    bound_bits: NDArray[np.int32],
    threshold: int,
    is_sampled: bool,
) -> int:
    """Add the terms whose buckets reach `threshold`, and return the count of used slots."""
    bucket_mask, selected_count = np.uint64(len(bound_bits) - 1), 0
    for term in range(np.uint64(term_count)):
        terms.selected[np.uint64(selected_count)] = term
        selected_count += bound_bits[np.uint64(terms.columns[term]) & bucket_mask] >= threshold
    count = 0
    for term in terms.selected[:selected_count]:
        new_count = _add_term(table, mask, count, terms.columns[term], terms.values[term])
        if is_sampled:
            _correct_first_term(table, count, new_count, terms.corrections[term])
        count = new_count
    return count


@compile_inline
def _collect_candidates(table: _Table, used_count: int, excluded: int, threshold: int, candidates: Candidates) -> int:
    """Empty `table`, and return the count of the candidates: its columns whose sums reach `threshold`."""
    sum_bits, count = table.sums.view(np.uint32), 0
    for position in range(np.uint64(used_count)):
        slot = table.used_slots[position]
        key, bits = table.keys[slot], sum_bits[slot]
        table.keys[slot], sum_bits[slot] = NO_INDEX, 0
        candidates.indexes[np.uint64(count)], candidates.scores[np.uint64(count)] = key, bits
        count += (key != excluded) & (bits >= threshold)
    return count


@compile_kernel(_nrt=False)
def _multiply_sources(
    block: Block,
    proximity: NDArray[np.float32],
    sources: _Sources,
    terms: _Terms,
    all_bounds: NDArray[np.float32],
    table: _Table,
    candidates: Candidates,
    output: NeighborLists,
) -> None:
    for source in range(len(sources.caps)):
        cap, mask, excluded = sources.caps[source], np.uint64(sources.slot_counts[source] - 1), sources.excluded[source]
        bounds = all_bounds[: sources.bucket_counts[source]]
        if len(bounds):
            is_sampled, bound_bits = _is_sampled(block, source), bounds.view(np.int32)
            term_count = _decode_terms(terms, bounds, block, sources.addend, source, proximity, is_sampled)
            bucket_count = int(_BUCKETS_PER_KEPT_COLUMN * cap) + 1
            while True:  # Until `cap` sums reach the threshold, which no pruned column does.
                threshold = _find_threshold(bound_bits, bucket_count)
                used_count = _add_heavy_terms(table, mask, terms, term_count, bound_bits, threshold, is_sampled)
                candidate_count = _collect_candidates(table, used_count, excluded, threshold, candidates)
                if candidate_count >= cap or not threshold:
                    break
                bucket_count *= 2
        else:
            used_count = _add_all_terms(table, mask, block, sources.addend, source, proximity)
            candidate_count = _collect_candidates(table, used_count, excluded, block.offsets[0], candidates)
        start, length = output.offsets[source], min(candidate_count, cap)
        write_top(candidates, candidate_count, output.indexes, output.weights.view(np.uint32), start, length)
        output.offsets[source + 1] = start + length


def _round_up_to_power_of_two(counts: NDArray[np.int64]) -> NDArray[np.int64]:
    return np.exp2(np.ceil(np.log2(counts))).astype(np.int64)


def multiply_block(
    block: Block,
    proximity: NDArray[np.float32],
    addend: NeighborLists,
    excluded: NDArray[np.uint32],
    caps: NDArray[np.int64],
    column_count: int,
) -> NeighborLists:
    """Return the lists of the sources of `block`. See `multiply_capped`."""
    term_counts = sum_rows(block.ends - block.starts, block.offsets) // MIN_ENTRY_BYTES + np.diff(addend.offsets)
    # 4,096 slots fit in the L1 cache, and a table with a slot per column has no collisions.
    slot_counts = _round_up_to_power_of_two(np.minimum(np.maximum(4 * term_counts, 4096), column_count + 1))
    # With more terms than columns, few buckets stay light, and the terms would need more memory than the table.
    is_pruned = (term_counts > _MIN_TERMS_PER_KEPT_COLUMN * caps) & (term_counts <= column_count)
    max_bucket_counts = np.maximum(_CACHED_BUCKET_COUNT, term_counts // 2)
    bucket_counts = is_pruned * _round_up_to_power_of_two(
        np.clip(_BUCKETS_PER_TERM * term_counts, 1, max_bucket_counts)
    )
    term_capacity = term_counts.max(initial=0, where=is_pruned) + 1
    terms = _Terms._make(np.empty(term_capacity, dtype) for dtype in (np.uint32, np.float32, np.float32, np.uint32))
    size = int(slot_counts.max(initial=1))
    table = _Table(np.full(size, NO_INDEX, np.uint32), np.zeros(size, np.float32), np.empty(size, np.uint32))
    capacity = np.minimum(term_counts, caps).sum()
    offsets = np.zeros(len(caps) + 1, np.int64)
    output = NeighborLists(offsets, np.empty(capacity, np.uint32), np.empty(capacity, np.float32))
    sources = _Sources(addend, excluded, caps, slot_counts, bucket_counts)
    bounds = np.empty(bucket_counts.max(initial=0), np.float32)
    _multiply_sources(block, proximity, sources, terms, bounds, table, allocate_candidates(size), output)
    return slice_rows(output, 0, len(caps))

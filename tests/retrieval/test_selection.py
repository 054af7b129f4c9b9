"""Accumulation and selection, on keys that collide and scores that tie."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from coengage.jit.intrinsics import compile_entry
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Float32, Int32, UInt32
from coengage.retrieval.scoring.accumulator import (
    create_accumulator,
    label_entries,
    reset_accumulator,
    stage_weighted_keys,
    sum_entries,
)
from coengage.retrieval.scoring.selection import SOURCE_BIT_COUNT, select_results

ENTRY = np.dtype([("index", np.uint32), ("level", np.int64)])
ACCUMULATOR = create_accumulator()  # Shared, so that stale contents would show.


@compile_entry
def rank_entries(accumulator, keys, weights, bounds, result_keys, result_values):
    reset_accumulator(accumulator)
    for part in range(4):
        stage_weighted_keys(accumulator, keys[bounds[part] : bounds[part + 1]], weights[bounds[part] :], 1.0)
        if part < 3:
            label_entries(accumulator, 1 + bounds[part], 1 << part)
    sum_entries(accumulator, 1 + bounds[3])
    return select_results(accumulator, len(result_keys), result_keys, result_values)


@given(
    seed=st.integers(0, 1000),
    lengths=st.tuples(*[st.sampled_from([3000, 0, 1, 17, 15_000])] * 4),
    key_stride=st.sampled_from([1, 1 << 13, 104_729]),
    max_level=st.sampled_from([255, 1, 60]),
    count=st.integers(1, 1000),
)
def test_results_match_a_stable_sort(seed, lengths, key_stride, max_level, count):
    generator, ends = np.random.default_rng(seed), np.cumsum(lengths)
    entries = np.zeros(ends[-1] + 16, ENTRY)
    entries["index"] = (30_000 * generator.random(len(entries)) ** 2).astype(np.int64) * key_stride
    entries["level"] = generator.integers(1, max_level + 1, len(entries))
    *source_entries, exclusions, _ = np.split(entries, ends)
    scores, sources, excluded = {}, {}, set(exclusions["index"].tolist())
    for source, part in zip((1, 2, 4), source_entries, strict=True):
        for key, level in part.tolist():
            scores[key], sources[key] = scores.get(key, -1) + level**2 + 1, sources.get(key, 0) | source
    keys = sorted((key for key in scores if key not in excluded), key=lambda key: -(scores[key] // 1024))
    expected = [(key, 2**SOURCE_BIT_COUNT * (scores[key] // 1024 + 1) + sources[key]) for key in keys[:count]]

    inputs = (
        Array.convert(UInt32, entries["index"]),
        Array.convert(Float32, entries["level"] ** 2),
        Array.convert(int, [0, *ends]),
    )
    results = allocate_array(UInt32, count), allocate_array(Int32, count)
    result_count = rank_entries(ACCUMULATOR, *inputs, *results)
    assert list(zip(*(column.values[:result_count].tolist() for column in results), strict=True)) == expected

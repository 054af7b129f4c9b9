"""Accumulation and selection, on keys that collide and scores that tie."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from coengage.index.formats import ENTRY, MAX_ITEM_COUNT
from coengage.jit.intrinsics import compile_entry
from coengage.jit.memory import Allocator
from coengage.retrieval.accumulator import create_accumulator, reset_accumulator, stage_entries, sum_entries
from coengage.retrieval.selection import RESULT, select_results

ALLOCATOR = Allocator()
ACCUMULATOR = create_accumulator(MAX_ITEM_COUNT, ALLOCATOR)  # Shared, so that stale contents would show.


@compile_entry
def rank_entries(accumulator, entries, ends, count, results):
    reset_accumulator(accumulator)
    stage_entries(accumulator, entries, ends[3], 1.0)
    sum_entries(accumulator, 1 + ends[0], 1 + ends[1], 1 + ends[2])
    return select_results(accumulator, count, results)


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
    expected = [(key, 8 * (scores[key] // 1024 + 1) + sources[key]) for key in keys[:count]]

    results = np.zeros(count, RESULT)
    result_count = rank_entries(ACCUMULATOR, entries.ctypes.data, tuple(ends), count, results.ctypes.data)
    assert results[["key", "score_and_sources"]][:result_count].tolist() == expected

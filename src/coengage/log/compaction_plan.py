"""The choice of segments to merge. Sizes are before compression."""

import itertools
from collections.abc import Iterator, Sequence

from coengage.log.segment import Segment

MAX_MERGED_BYTES = 192 << 20  # About 5M events. A segment of half this size is not merged again.
MAX_INPUT_COUNT = 1000
_MIN_GROWTH = 8  # Any other merge of merged segments is this much larger than each input, which bounds rewrites.


def plan_merges(segments: Sequence[Segment], overdue_offset: int) -> list[list[Segment]]:
    """Return disjoint runs of the consecutive `segments`.

    Unmerged segments wait until they fill a run, or until one of them is at or below `overdue_offset`.
    """
    runs: list[list[Segment]] = []
    for is_merged, group in itertools.groupby(segments, lambda segment: segment.is_merged):
        members = list(group)
        runs += _plan_merged_runs(members) if is_merged else _plan_written_runs(members, overdue_offset)
    return runs


def _plan_written_runs(segments: list[Segment], overdue_offset: int) -> Iterator[list[Segment]]:
    run: list[Segment] = []
    run_size = 0
    for segment in segments:
        if run and (run_size + segment.decoded_size > MAX_MERGED_BYTES or len(run) == MAX_INPUT_COUNT):
            yield run
            run, run_size = [], 0
        run.append(segment)
        run_size += segment.decoded_size
    if run[0].first_offset <= overdue_offset:
        yield run


def _plan_merged_runs(segments: list[Segment]) -> Iterator[list[Segment]]:
    start = 0
    while start < len(segments):
        length = _find_run_length(segments[start : start + MAX_INPUT_COUNT])
        if length > 1:
            yield segments[start : start + length]
        start += length


def _find_run_length(segments: list[Segment]) -> int:
    """Return the length of the longest prefix that is worth merging, or 1."""
    run_length, total_size, largest_size = 1, 0, 0
    for length, segment in enumerate(segments, 1):
        total_size += segment.decoded_size
        largest_size = max(largest_size, segment.decoded_size)
        if total_size > MAX_MERGED_BYTES or largest_size >= MAX_MERGED_BYTES // 2:
            break
        if total_size >= min(_MIN_GROWTH * largest_size, MAX_MERGED_BYTES // 2):
            run_length = length
    return run_length

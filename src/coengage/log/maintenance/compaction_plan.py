"""The choice of segments to merge. Sizes are before compression."""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence

from coengage.log.format.segment import Segment
from coengage.log.metadata.epoch import get_name_revision

MAX_MERGED_BYTES = 192 << 20  # About 6M events. A segment of half this size is merged again only in a long log.
MAX_OLD_SEGMENT_BYTES = 8 * MAX_MERGED_BYTES
RECENT_SEGMENT_COUNT = 1024  # All earlier segments are old. Merging them slows the growth of the catalog in etcd.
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
    # One run of old segments at a time, because it takes 8 times as long and as much memory.
    planned_offset = runs[0][0].first_offset if runs else math.inf
    old_segments = itertools.takewhile(
        lambda segment: segment.is_merged and segment.first_offset < planned_offset, segments[:-RECENT_SEGMENT_COUNT]
    )
    return [*runs, *itertools.islice(_plan_old_runs(old_segments), 1)]


def plan_attribute_merges(
    segments: Sequence[Segment], overdue_offset: int
) -> tuple[list[list[Segment]], list[Segment]]:
    """Return runs as `plan_merges` does, and the later segments whose keys the first run's merge removes.

    Large segments would keep their superseded records. So once the records have doubled, a sweep rewrites all merged
    segments, oldest first and one run per call. Those that are older than the first segment's file are still due.
    """
    merged = list(itertools.takewhile(lambda segment: segment.is_merged, segments))
    revisions = {segment.name: int(get_name_revision(segment.name)) for segment in merged}
    sweep_revision = next(iter(revisions.values()), 0)
    due_segments = next(
        (
            list(group)
            for is_due, group in itertools.groupby(merged, lambda segment: revisions[segment.name] < sweep_revision)
            if is_due
        ),
        [],
    )
    new_size = sum(segment.decoded_size for segment in merged if segment.first_offset > sweep_revision)
    if not due_segments and 2 * new_size > sum(segment.decoded_size for segment in merged):
        due_segments = merged
    if not due_segments:
        return plan_merges(segments, overdue_offset), []
    run = next(split_runs(due_segments, MAX_OLD_SEGMENT_BYTES))
    return [run, *plan_merges(segments[len(merged) :], overdue_offset)], merged[merged.index(run[-1]) + 1 :]


def plan_conversion(directive_segments: Sequence[Segment]) -> list[list[Segment]]:
    """Return the next run of directive segments to convert to typed records, if any is left."""
    return [next(split_runs(directive_segments, MAX_MERGED_BYTES))] if directive_segments else []


def split_runs(segments: Iterable[Segment], max_size: int) -> Iterator[list[Segment]]:
    """Yield the longest runs within `max_size`. Only the last could take more segments."""
    run: list[Segment] = []
    run_size = 0
    for segment in segments:
        if run and (run_size + segment.decoded_size > max_size or len(run) == MAX_INPUT_COUNT):
            yield run
            run, run_size = [], 0
        run.append(segment)
        run_size += segment.decoded_size
    yield run


def _plan_written_runs(segments: list[Segment], overdue_offset: int) -> Iterator[list[Segment]]:
    *full_runs, last_run = split_runs(segments, MAX_MERGED_BYTES)
    yield from full_runs
    if last_run[0].first_offset <= overdue_offset:
        yield last_run


def _plan_old_runs(segments: Iterable[Segment]) -> Iterator[list[Segment]]:
    *full_runs, _ = split_runs(segments, MAX_OLD_SEGMENT_BYTES)
    return (run for run in full_runs if len(run) > 1)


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

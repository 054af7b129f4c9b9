import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.log.format.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY, Segment, describe_blocks
from coengage.log.maintenance.compaction_plan import MAX_MERGED_BYTES, RECENT_SEGMENT_COUNT, plan_merges


def create_segment(offset, size, is_merged):
    name = f"{MERGED_DIRECTORY if is_merged else WRITTEN_DIRECTORY}/{offset}"
    return Segment(*describe_blocks(name, []), (), False, True, 0, size, 0, offset, offset)


@given(st.lists(st.tuples(st.integers(0, MAX_MERGED_BYTES), st.booleans())))
def test_runs_are_consecutive_disjoint_and_bounded(shapes):
    segments = [create_segment(offset, *shape) for offset, shape in enumerate(shapes)]
    runs = plan_merges(segments, overdue_offset=len(segments))
    inputs = [segment for run in runs for segment in run]
    assert len(set(inputs)) == len(inputs)
    assert {segment for segment in segments if not segment.is_merged} <= set(inputs)
    for run in runs:
        assert run == segments[run[0].first_offset : run[-1].first_offset + 1]
        assert sum(segment.decoded_size for segment in run) <= MAX_MERGED_BYTES


def test_old_segments_are_merged_once_more():
    segments = [create_segment(offset, MAX_MERGED_BYTES - 1, True) for offset in range(RECENT_SEGMENT_COUNT + 84)]
    for index in range(10):
        (run,) = plan_merges(segments, 0)
        assert run == segments[index : index + 8]
        segments[index : index + 8] = [create_segment(run[0].first_offset, 8 * run[0].decoded_size, True)]
    assert plan_merges(segments, 0) == []


@pytest.mark.parametrize(("size", "max_rewrites"), [(100, 5), (1 << 20, 4), (100 << 20, 1)])
def test_write_amplification_and_segment_count_are_bounded(size, max_rewrites):
    segments, merged_size, pass_count = {}, 0, 600
    for offset in range(pass_count):
        segments[offset] = create_segment(offset, size, is_merged=False)
        for run in plan_merges([segments[key] for key in sorted(segments)], offset):
            run_size = sum(segments.pop(segment.first_offset).decoded_size for segment in run)
            segments[run[0].first_offset] = create_segment(run[0].first_offset, run_size, is_merged=True)
            merged_size += run_size
    assert merged_size <= max_rewrites * pass_count * size
    assert len(segments) <= 2 * pass_count * size / MAX_MERGED_BYTES + 30

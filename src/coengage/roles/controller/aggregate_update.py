"""Brings the stored aggregates up to a log cut, and decides which segments that reads. See docs/history.md."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from dataclasses import replace
from functools import partial

import pyarrow as pa
import structlog

from coengage.build.aggregate_merger import AggregateMerger
from coengage.build.executor import Executor
from coengage.build.stages.aggregates import LogRows
from coengage.core.aggregates import (
    MAX_LEVEL,
    MAX_USED_LEVEL,
    RANK_VERSION,
    AggregatePart,
    RetentionRule,
    StoredAggregates,
)
from coengage.core.errors import CorruptFileError, UnavailableError
from coengage.core.manifest import RowTotals
from coengage.events.checksum import format_checksum
from coengage.log.format.segment import Segment
from coengage.log.read.cut import LogCut
from coengage.log.read.retractions import exclude_retracted_segments, may_retract_cut
from coengage.publication.progress import BuildError

_ROW_BYTES = 24  # Of a segment's `decoded_size`, without the IDs: a packed record, and a value or a block's header.
_READER_COUNT = 32  # Of runs of segments with their own `split` tasks, if the segments are small enough.
_SHARE_FACTOR = 100_000  # A reader of the archive gets the geometric mean of this and the count of all rows.

logger = structlog.get_logger(__name__)


def _mark_unread(aggregates: StoredAggregates) -> StoredAggregates:
    """Have all parts reread the log. They keep their events, because a merge is idempotent."""
    parts = tuple(replace(part, unread_offset=aggregates.log_offset) for part in aggregates.parts)
    return replace(aggregates, parts=parts, max_level=MAX_LEVEL)


def _adopt_aggregates(previous: StoredAggregates | None, cut: LogCut, published_offset: int) -> StoredAggregates:
    """Return what a build of `cut` can use of `previous`.

    Aggregates that may hold an event that `cut` lacks, other than by a deletion or expiry, must be discarded here.
    Those that may lack an event must be marked as unread.
    """
    last_time_ms = max([cut.cut_time_ms, *(segment.acknowledged_at for segment in cut.event_segments)])
    last_epoch = last_time_ms // cut.epoch_ms if cut.epoch_ms else None
    lifetimes = cut.config.events.get_lifetimes()
    rule = RetentionRule(cut.cut_time_ms, lifetimes, cut.epoch_ms, cut.first_epoch, last_epoch, cut.window.after_offset)
    rule = replace(rule, omitted_types=(*cut.config.events.seen_durations,))
    if (
        previous is None
        or previous.rule.epoch_ms != rule.epoch_ms
        or cut.is_changed_by_retraction(previous.log_offset)
        or cut.has_loss_after(previous.log_offset)
        # log.retention may have deleted the retracted events' segments.
        or (cut.is_backdated and may_retract_cut(cut.retractions, [], previous.log_offset, cut.cut_time_ms))
    ):
        return StoredAggregates(rule, published_offset, (AggregatePart(unread_offset=published_offset),))
    old_lifetimes = previous.rule.lifetimes
    has_lower_levels = rule.cut_time_ms < previous.rule.cut_time_ms or any(
        rule.lifetimes.get(name, 1) > old_lifetimes.get(name, 1) for name in rule.lifetimes | old_lifetimes
    )
    has_lower_levels |= previous.rank_version < RANK_VERSION
    if rule.first_epoch < previous.rule.first_epoch or (has_lower_levels and previous.max_level < MAX_LEVEL):
        previous = _mark_unread(previous)
    evicted = {
        name: count for name, count in previous.evicted_type_counts.items() if name not in cut.config.events.weights
    }
    if evicted != previous.evicted_type_counts or {*previous.rule.omitted_types} - {*rule.omitted_types}:
        previous = _mark_unread(previous)
    return replace(previous, rule=rule, evicted_type_counts=evicted)


def _split_rounds(segments: Sequence[Segment], max_row_count: int) -> Iterator[list[Segment]]:
    """Yield runs of consecutive segments, the newest first. Without `segments`, yield one empty run."""
    end, row_count = len(segments), 0
    for index in reversed(range(len(segments))):
        if row_count and row_count + segments[index].row_count > max_row_count:
            yield list(segments[index + 1 : end])
            end, row_count = index + 1, 0
        row_count += segments[index].row_count
    yield list(segments[:end])


def _create_readers(cut: LogCut) -> Iterator[Callable[[range], Iterator[pa.Table]]]:
    """Divide the segments among readers. The more readers there are, the more slots one request of `split` covers.

    A request to the archive costs as much as a hundred messages between workers, whose count grows with the readers'.
    """
    local_segments = [segment for segment in cut.event_segments if not segment.is_bundle]
    max_row_count = max([cut.row_count // _READER_COUNT, *(segment.row_count for segment in local_segments)])
    for run in filter(None, _split_rounds(local_segments, max_row_count)):
        yield replace(cut, event_segments=run).read_rows
    share_rows = max(math.isqrt(_SHARE_FACTOR * cut.row_count), 1)
    for run in filter(
        None, _split_rounds([segment for segment in cut.event_segments if segment.is_bundle], share_rows)
    ):
        share_count = max(run[0].row_count // share_rows, 1)  # Above 1 only for a run of one bundle.
        for share in range(share_count):
            yield partial(replace(cut, event_segments=run).read_rows, share=slice(share, None, share_count))


def _check_segment(segment: Segment, row_count: int, row_checksum: int) -> None:
    committed = segment.committed_rows
    is_altered = committed is not None and committed.row_count == row_count and committed.checksum != row_checksum
    if row_count != segment.row_count or is_altered:
        raise CorruptFileError(
            f"the build read {row_count=} and {row_checksum=} from segment {segment.name}, "
            f"whose descriptor has row_count={segment.row_count} and committed_rows={committed}"
        )


def _count_needed_rows(
    cut: LogCut, unreadable_counts: Mapping[Segment, int], unreachable_segments: Set[Segment], has_events: bool
) -> int:
    """Return the unreadable rows that no retraction covers.

    A descriptor doesn't say how many rows of a partly retracted segment remain. If such a segment is damaged, waiting
    doesn't restore its rows, so they count as retracted, unless the graph would then be empty.
    """
    if not any(unreadable_counts.values()):
        return 0
    segments = exclude_retracted_segments(cut.event_segments, cut.retractions)
    if has_events:
        unretracted = unreachable_segments | set(
            exclude_retracted_segments(cut.event_segments, cut.retractions, is_overlap_enough=True)
        )
        segments = [segment for segment in segments if segment in unretracted]
    return sum(unreadable_counts.get(segment, 0) for segment in segments)


def update_aggregates(
    executor: Executor,
    cut: LogCut,
    previous: StoredAggregates | None,
    published_offset: int,
    event_budget: int,
    has_time: Callable[[], bool],
    is_overdue: bool = False,
) -> StoredAggregates:
    """Read the segments after the cut of `previous`, or else `published_offset`. Then the older ones that parts lack.

    Those are read in rounds of `event_budget` rows: at least one, and further ones while `has_time()`. If the new
    events' publication `is_overdue`, it reads what is readable of the older ones, and leaves them marked as unread.
    """

    def merge_segments(
        segments: list[Segment], after_offset: int, unread_offset: int, skip_damaged: bool = False
    ) -> None:
        part = replace(cut, event_segments=segments, attribute_segments=(), skip_damaged=skip_damaged)
        last_offsets = [segment.last_offset for segment in segments]
        id_bytes = max(sum(segment.decoded_size for segment in segments) - _ROW_BYTES * part.row_count, 0)
        readers = list(_create_readers(part))
        rows = LogRows(
            part.row_count, part.read_rows, part.create_filter, last_offsets, after_offset, id_bytes, readers
        )
        if (totals := merger.merge_rows(rows, unread_offset)) is None:
            return
        for segment, row_count, row_checksum in zip(segments, *totals.tolist(), strict=True):
            read_counts[segment] = row_count
            if not skip_damaged:
                _check_segment(segment, row_count, row_checksum)
                checksums[segment.last_offset] = row_checksum

    def merge_intact_blocks(segments: list[Segment], unread_offset: int) -> None:
        try:
            merge_segments(segments, 0, unread_offset, skip_damaged=True)
        except BuildError:
            if not has_event_changes:  # Servers apply deletions, so those can wait for the end of an outage.
                raise
            read_counts.update(dict.fromkeys(segments, 0))
            unreachable_segments.update(segments)

    def read_old_segments() -> None:
        end_offset = merger.aggregates.unread_offset
        unread_segments = [segment for segment in cut.event_segments if segment.first_offset <= end_offset]
        failed_offset = 0
        if bundles := [segment for segment in unread_segments if segment.is_bundle]:
            try:
                cut.check_archive()
            except UnavailableError as error:
                if not has_new_events:  # A retraction alone doesn't justify a graph without the whole archive.
                    raise BuildError("merge", str(error)) from error
                failed_offset = accept_failure(BuildError("merge", str(error)), bundles[-1].last_offset)
                unread_segments = unread_segments[unread_segments.index(bundles[-1]) + 1 :]
        for segments in _split_rounds(unread_segments, event_budget) if end_offset else ():
            unread_offset = 0 if segments[:1] == unread_segments[:1] else segments[0].first_offset - 1
            try:
                merge_segments(segments, 0, max(unread_offset, failed_offset))
            except BuildError as error:
                failed_offset = accept_failure(error, merger.aggregates.unread_offset)
                merge_intact_blocks(segments, failed_offset)
            if not has_time():
                read_unretracted_segments([other for other in unread_segments if other.last_offset <= unread_offset])
                return

    def read_unretracted_segments(segments: list[Segment]) -> None:
        """Merge older rounds out of order until an event is used, so that no graph is empty for lack of time.

        Those rounds stay marked as unread.
        """
        for round_segments in _split_rounds(exclude_retracted_segments(segments, cut.retractions), event_budget):
            if round_segments and not merger.aggregates.used_event_count:
                try:
                    merge_segments(round_segments, 0, merger.aggregates.unread_offset)
                except BuildError:  # The omitted rows count as unreadable, as in a regular round.
                    merge_intact_blocks(round_segments, merger.aggregates.unread_offset)

    def accept_failure(error: BuildError, unread_offset: int) -> int:
        has_deletions = any(segment.last_offset > published_offset for segment in cut.deletion_segments)
        if not (is_overdue and (has_event_changes or has_deletions)):
            raise error
        logger.error("cannot reread the log", unread_offset=unread_offset, cause=error.cause)
        return unread_offset

    merger = AggregateMerger(executor, cut.config, event_budget, _adopt_aggregates(previous, cut, published_offset))
    checksums, stored_offset = dict(merger.aggregates.segment_checksums), merger.aggregates.log_offset
    new_segments = [segment for segment in cut.event_segments if segment.last_offset > stored_offset]
    read_counts: dict[Segment, int] = {}
    unreachable_segments: set[Segment] = set()  # An outage, and not damage, has left out their rows.
    has_event_changes = bool(new_segments) or cut.is_changed_by_retraction(published_offset)
    for segments in _split_rounds(new_segments, event_budget):
        merge_segments(segments, stored_offset, stored_offset)
    has_new_events = merger.has_used_rows  # All new rows may be retracted, deleted or of unused types.
    merger.aggregates = replace(merger.aggregates, log_offset=cut.log_offset, rank_version=RANK_VERSION)
    read_old_segments()
    stored = merger.aggregates
    unreadable_counts = {segment: segment.row_count - row_count for segment, row_count in read_counts.items()}
    unreadable_count = _count_needed_rows(cut, unreadable_counts, unreachable_segments, stored.used_event_count > 0)
    # As in an outage of the archive, only new events justify a graph that may have lost most events to unreadable rows.
    used_count = stored.used_event_count
    is_halved = previous is None or previous.used_event_count > 2 * used_count
    if not has_new_events and is_halved and unreadable_count > used_count:
        raise BuildError("merge", f"the workers cannot read most rows of the log: {unreadable_count=}, {used_count=}")
    # A backdated window can have events that log.retention has deleted.
    if previous and not cut.is_backdated and (event_count := stored.event_count) > cut.row_count:
        # Release 0.5.0 recorded neither the segments that it gave up, nor those that it expired early.
        logger.error("discarding aggregates that exceed the log", event_count=event_count, row_count=cut.row_count)
        return update_aggregates(executor, cut, None, published_offset, event_budget, has_time, is_overdue)
    if not stored.unread_offset and stored.max_level < MAX_USED_LEVEL and sum(stored.level_counts) <= event_budget:
        merger.aggregates = _mark_unread(stored)  # The budget has room for evicted events.
        read_old_segments()
    offsets = checksums.keys() & {segment.last_offset for segment in cut.event_segments if not segment.committed_rows}
    return replace(merger.aggregates, segment_checksums={offset: checksums[offset] for offset in offsets})


def sum_read_rows(cut: LogCut, aggregates: StoredAggregates) -> RowTotals:
    """Return the totals, as committed, of the segments that all parts have read."""
    segments = [segment for segment in cut.event_segments if segment.first_offset > aggregates.unread_offset]
    totals = [
        segment.committed_rows or (segment.row_count, aggregates.segment_checksums[segment.last_offset])
        for segment in segments
    ]
    return RowTotals(
        segments[0].first_offset if segments else cut.log_offset + 1,
        sum(row_count for row_count, _ in totals),
        format_checksum(sum(checksum for _, checksum in totals)),
        cut.lost_row_count,
    )

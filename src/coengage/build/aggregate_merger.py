"""Merges ranges of the log into the stored aggregates, in any order.

See journal/decisions/build/stored-aggregates.md.
"""

import math
from collections import Counter
from dataclasses import replace
from itertools import chain, pairwise

import numpy as np
from numpy.typing import NDArray

from coengage.build.executor import Executor
from coengage.build.plan import find_overlapping_parts, get_max_task_events, get_partition_count
from coengage.build.stages.aggregates import (
    LogRows,
    MergeInputs,
    MergeResult,
    SplitInputs,
    SplitResult,
    merge_part,
    split_slots,
)
from coengage.config import Config
from coengage.core.aggregates import MAX_USED_LEVEL, AggregatePart, RetentionRule, StoredAggregates
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import EventSource
from coengage.graph.retention import find_limit

# The aggregates keep this multiple of the event budget, so that the graph's limit can rise without a reread.
STORED_EVENTS_PER_BUDGET = 1.5
MAX_REMOVED_EVENTS_PER_BUDGET = 0.5  # Up to this, a removed type is counted exactly, and returns without a reread.
_MIN_SPLIT_TASK_COUNT = 2 * SLOT_COUNT


def _repartition(parts: list[AggregatePart], count: int) -> list[AggregatePart]:
    ranges = (find_overlapping_parts(index, count, len(parts)) for index in range(count))
    return [AggregatePart(unread_offset=max(parts[index].unread_offset for index in indexes)) for indexes in ranges]


class AggregateMerger:
    def __init__(self, executor: Executor, config: Config, event_budget: float, aggregates: StoredAggregates) -> None:
        """`aggregates` has this build's rule. Its files belong to an earlier build, and are not deleted."""
        self.aggregates = aggregates
        self.has_used_rows = False  # In any merge so far.
        self._executor, self._config, self._event_budget = executor, config, event_budget
        self._results: dict[int, MergeResult] = {}  # The last of each part.
        self._round_count = 0

    def merge_rows(self, rows: LogRows, unread_offset: int) -> NDArray[np.uint64] | None:
        """Merge `rows` into each part whose `unread_offset` that lowers, or into all parts if it lowers none.

        If all parts read `rows`, return the segments' row counts and row checksums.
        """
        stored, is_first = self.aggregates, self._round_count == 0
        parts, rows = list(stored.parts), rows._replace(omitted_types=stored.rule.omitted_types)
        indexes = [index for index, part in enumerate(parts) if part.unread_offset > unread_offset]
        if reads_all := is_first or len(indexes) in (0, len(parts)):
            stored_count = stored.event_count
            id_bytes = stored_count * sum(stored.level_id_bytes) / max(sum(stored.level_counts), 1) + rows.id_bytes
            event_count = stored_count + rows.row_count
            count = get_partition_count(event_count, self._config.build, id_bytes / max(event_count, 1))
            if count > len(parts) or (count < len(parts) and is_first and not stored.unread_offset):
                parts = _repartition(parts, count)
            indexes = list(range(len(parts)))
        splits = self._split_slots(rows, indexes, len(parts)) if len(parts) > SLOT_COUNT else {}
        inputs = MergeInputs(
            rows,
            {first_part: split.files for first_part, split in splits.items()},
            [part.file for part in stored.parts],
            stored.log_offset if is_first else None,
            indexes,
            len(parts),
            stored.rule,
            stored.max_level,
            list(self._config.events.weights),
            [*stored.evicted_type_counts, *stored.rule.omitted_types],
            f"aggregates-{self._round_count}",
        )
        results = self._executor.run_stage("merge", merge_part, inputs, len(indexes))
        self._round_count += 1
        for index, result in zip(indexes, results, strict=True):
            offset = min(parts[index].unread_offset, unread_offset)
            parts[index] = AggregatePart(result.file, result.event_count, offset)
            self._results[index] = result
            self.has_used_rows |= result.has_used_rows
        self.aggregates = self._lower_limit(replace(stored, parts=tuple(parts)))
        replaced_files = () if is_first else set(stored.files) - set(self.aggregates.files)
        split_files = [file for split in splits.values() for file in split.files]
        self._executor.store.delete_files([*replaced_files, *split_files])
        totals = [split.segment_totals for split in splits.values()] or [result.segment_totals for result in results]
        return np.sum(totals, axis=0) if reads_all else None

    def _split_slots(self, rows: LogRows, indexes: list[int], part_count: int) -> dict[int, SplitResult]:
        """Return the results by their first part. With many readers, each reads several slots in one request."""
        rows = rows._replace(readers=rows.readers or [rows.read_rows])
        slots, reader_count = sorted({index * SLOT_COUNT // part_count for index in indexes}), len(rows.readers)
        max_file_rows = get_max_task_events(self._config.build, rows.id_bytes / max(rows.row_count, 1))
        task_count = max(-(-rows.row_count // max_file_rows), _MIN_SPLIT_TASK_COUNT)
        max_width = max(SLOT_COUNT * reader_count // task_count, 1) if len(slots) == SLOT_COUNT else 1
        width = min(1 << max_width.bit_length() - 1, SLOT_COUNT)
        tasks = [(range(slot, slot + width), reader) for slot in slots[::width] for reader in range(reader_count)]
        inputs = SplitInputs(rows, tasks, part_count, max_file_rows)
        files, totals = zip(*self._executor.run_stage("split", split_slots, inputs, len(tasks)), strict=True)
        return {
            tasks[start][0].start * part_count // SLOT_COUNT: SplitResult(
                list(chain(*files[start:end])), np.sum(totals[start:end], axis=0)
            )
            for start, end in pairwise(range(0, len(tasks) + 1, reader_count))
        }

    def _lower_limit(self, aggregates: StoredAggregates) -> StoredAggregates:
        """The events above the new `max_level`, and those of newly evicted types, leave the files at the next merge."""
        results = self._results.values()
        level_counts = np.sum([result.level_counts for result in results], axis=0)[: aggregates.max_level + 1].tolist()
        limit = find_limit(level_counts, STORED_EVENTS_PER_BUDGET * self._event_budget)
        max_level = min(limit.level, aggregates.max_level)
        if limit.share < 1:  # One level is stored whole, and that of the unused types has no bound.
            max_level = min(max_level, MAX_USED_LEVEL)
        level_id_bytes = np.sum([result.level_id_bytes for result in results], axis=0).tolist()
        removed_counts = sum((Counter(result.removed_type_counts) for result in results), Counter[str]())
        if removed_counts.total() > MAX_REMOVED_EVENTS_PER_BUDGET * self._event_budget:
            aggregates = replace(aggregates, evicted_type_counts={**removed_counts, **aggregates.evicted_type_counts})
        return replace(
            aggregates,
            max_level=max_level,
            level_counts=tuple(level_counts[: max_level + 1]),
            level_id_bytes=tuple(level_id_bytes[: max_level + 1]),
            has_values=any(result.has_values for result in results),
        )


def merge_source(executor: Executor, source: EventSource, config: Config, cut_time_ms: int) -> StoredAggregates:
    """Return the aggregates of a build without a log."""
    rule = RetentionRule(cut_time_ms, config.events.get_lifetimes(), omitted_types=(*config.events.seen_durations,))
    merger = AggregateMerger(executor, config, config.build.event_budget or math.inf, StoredAggregates(rule))
    merger.merge_rows(LogRows(source.row_count, source.read_events, id_bytes=source.id_bytes), 0)
    return merger.aggregates

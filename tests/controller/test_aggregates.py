"""Builds from stored aggregates, compared with plain Python over the whole log."""

import math
import random
from collections import Counter
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest

from coengage.build import index_assignment, pipeline
from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.config import parse_config
from coengage.core.errors import CorruptFileError
from coengage.core.ids import hash_ids
from coengage.core.slots import SLOT_COUNT
from coengage.events.checksum import hash_columns, hash_events
from coengage.log.read.retractions import EventRange
from coengage.publication.progress import BuildError
from coengage.roles.controller.aggregate_update import sum_read_rows, update_aggregates
from tests.support.graph_reference import ACKNOWLEDGED_AT, create_events, create_topic_events
from tests.support.memory_log import MemoryCut, MemoryLog

HOUR_MS, DAY_MS = 3_600_000, 86_400_000
USERS, ITEMS, TYPES = (
    [f"u{index}" for index in range(5)],
    [f"é{index}" for index in range(9)],
    ["click", "like", "purchase"],
)
HASHES = dict(zip(USERS + ITEMS + TYPES, hash_ids(pa.array(USERS + ITEMS + TYPES)), strict=True))
TIE_KEYS = {
    (user, item): (int(hash_columns(0, np.array([HASHES[user]]), np.array([HASHES[item]]))[0]) >> 40, HASHES[item])
    for user in USERS
    for item in ITEMS
}


class Builder:
    """Keeps what a controller keeps between builds."""

    def __init__(self, directory, log):
        self.directory, self.log, self.aggregates, self.published_offset, self.build_count = directory, log, None, 0, 0

    def update_aggregates(self, config, time_ms, has_time=lambda: True, **options):
        self.build_count += 1
        self.log.reads.clear()
        self.executor = LocalExecutor(LocalStore(self.directory, f"aggregates-{self.build_count}"), 1)
        self.cut = self.log.create_cut(config, self.published_offset, time_ms)
        self.aggregates = update_aggregates(
            self.executor,
            self.cut,
            self.aggregates,
            self.published_offset,
            config.build.event_budget,
            has_time,
            **options,
        )
        self.published_offset = self.cut.log_offset

    def lose_parts(self, is_lost):
        parts = [
            replace(part, file=None, unread_offset=self.published_offset) if is_lost(index) else part
            for index, part in enumerate(self.aggregates.parts)
        ]
        self.aggregates = replace(self.aggregates, parts=tuple(parts))

    def read_graph_events(self):
        events = index_assignment.select_events(self.aggregates, self.cut.config, self.cut.config.build.event_budget)
        return sorted(zip(*events.read_events(self.executor.store, user_share=1).to_pydict().values(), strict=True))

    def build_graph(self):
        executor, cut = LocalExecutor(LocalStore(self.directory, "graph"), 1), self.cut
        options = {"log_offset": cut.log_offset, "cut_time_ms": cut.cut_time_ms, "shard_count": 2}
        return pipeline.build_graph(executor, self.aggregates, cut.config, build_id="graph", **options)


def compute_level(rank, age_ms, lifetime):
    if age_ms <= DAY_MS and rank <= 1000:
        return -math.inf
    mantissa, exponent = math.frexp(np.float32(max(rank, 8) * (age_ms / HOUR_MS + 1) / lifetime))
    return 8 * exponent + int(16 * mantissa)


def select_expected_events(rows, deletions, config, published_offset, now_ms):
    """Return (user, item, type, timestamp, time) for the graph. `rows` have an offset and a time after the event."""
    window_ms = 1000 * (config.build.history_window or 0)
    epoch_ms, epochs = window_ms // 32 or math.inf, {}
    for *event, offset, saved_at in rows:
        is_deleted = any(user == event[0] and (offset < end or event[3] <= time) for user, end, time in deletions)
        if not is_deleted and (offset > published_offset or saved_at // epoch_ms >= (now_ms - window_ms) // epoch_ms):
            key = *event, min(max(event[3], 0), saved_at)
            epochs[key] = max(epochs.get(key, 0), saved_at // epoch_ms)
    events = [event for event in epochs if event[2] in config.events.weights]
    dates = {event: min(max(event[3], 0), event[4] + DAY_MS) for event in events}
    events.sort(key=lambda e: (HASHES[e[2]], (e[3] - dates[e]) % 2**64, -e[4]))
    events.sort(key=lambda e: (int(HASHES[e[0]]) % 2**32, -dates[e], TIE_KEYS[e[:2]]))
    epochs = {event: max(epoch, (now_ms - window_ms) // epoch_ms - 1) for event, epoch in epochs.items()}
    levels, latest_copies = {}, set({event[:4]: event for event in sorted(events)}.values())
    for index, event in enumerate(events):
        newer_events = latest_copies.intersection(events[: index + 1])
        rank = sum(other[:3:2] == event[:3:2] and epochs[other] >= epochs[event] for other in newer_events)
        levels[event] = compute_level(rank, max(now_ms - dates[event], 0), config.events.lifetimes.get(event[2], 1))
    counted = sorted(filter(latest_copies.__contains__, events), key=levels.get)
    budget = config.build.event_budget
    limit = max(levels[counted[budget]], -1000) if budget < len(counted) else math.inf
    kept = {(e[:4], dates[e]) for e in counted[:budget] + [event for event in events if levels[event] < limit]}
    selected = sorted((e for e in events if (e[:4], dates[e]) in kept and levels[e] <= limit), reverse=True)
    return sorted({event[:4]: event for event in selected}.values())


def generate_config(generator, sections):
    """Change one setting in `sections`."""
    section, name, values = generator.choice(
        [
            ("build", "event_budget", [3, 20, 25, 60, 1000]),
            ("build", "history_window", [None, "8d", "20d"]),
            ("events", "lifetimes", [{}, {"purchase": 4}, {"click": 0.5, "purchase": 2}]),
            ("events", "weights", [{"click": 1, "purchase": 9}, {"click": 2, "like": 1, "purchase": 3}]),
        ]
    )
    sections[section][name] = generator.choice(values)
    return parse_config(sections)


def generate_event(generator, now_ms, earlier_rows):
    if earlier_rows and generator.random() < 0.3:
        return generator.choice(earlier_rows)[:4]
    late_time = (now_ms // HOUR_MS - generator.randrange(400)) * HOUR_MS
    timestamp = generator.choice([now_ms, now_ms, late_time, late_time, 0, -5, now_ms + 3 * DAY_MS])
    user = USERS[int(len(USERS) * generator.random() ** 3)]
    return user, generator.choice(ITEMS), generator.choice([*TYPES, "click", "click"]), timestamp


def retract_random_range(generator, log, rows, retracted_offsets):
    """Append a retraction or an undo to `log`, and apply it to `retracted_offsets`."""
    first_offset, start_time = generator.randrange(log.offset + 1), generator.choice(rows)[5]
    event_range, is_covered = generator.choice(
        [
            (EventRange(first_offset), lambda offset, _: offset >= first_offset),
            (EventRange(first_offset, first_offset + 2), lambda offset, _: 0 <= offset - first_offset <= 2),
            (EventRange(start_time=start_time), lambda _, time: time >= start_time),
            (EventRange(end_time=start_time), lambda _, time: time < start_time),
        ]
    )
    log.retract_events(event_range, is_undo := generator.random() < 0.4)
    update_offsets = retracted_offsets.difference_update if is_undo else retracted_offsets.update
    update_offsets(row[4] for row in rows if is_covered(*row[4:]))


@pytest.mark.parametrize("seed", range(80))
def test_incremental_builds_select_the_events_of_a_build_from_scratch(tmp_path, monkeypatch, seed):
    generator, log, rows, deletions, now_ms = random.Random(seed), MemoryLog(), [], [], ACKNOWLEDGED_AT
    monkeypatch.setattr("coengage.build.aggregate_merger.get_partition_count", lambda *_: generator.choice([1, 2, 4]))
    sections = {"build": {"event_budget": 25, "history_window": generator.choice([None, "20d"])}, "events": {}}
    builder, config, retracted_offsets = Builder(tmp_path, log), parse_config(sections), set()
    checkpoints = []
    for _ in range(16):
        for _ in range(generator.randrange(0 if rows else 1, 4)):
            now_ms += int(generator.choice([0, 0.1, 0.1, 1, 1, 1, 3, 3, 12, -1]) * generator.random() * DAY_MS)
            events = [generate_event(generator, now_ms, rows) for _ in range(generator.randrange(1, 30))]
            log.append_events(create_events(*zip(*events, strict=True)), now_ms)
            rows += [(*event, log.offset, now_ms) for event in events]
            if generator.random() < 0.15:
                log.delete_user(user := generator.choice(USERS), now_ms)
                deletions.append((user, log.offset, now_ms))
            if generator.random() < 0.3:
                log.merge_last_segments()
            if 40 <= seed < 70 and generator.random() < 0.3:
                retract_random_range(generator, log, rows, retracted_offsets)
        if generator.random() < 0.3:
            config = generate_config(generator, sections)
        if builder.aggregates and generator.random() < 0.15:
            builder.lose_parts(lambda _: generator.random() < 0.5)
        if generator.random() < 0.05:
            builder.aggregates = None
        if seed >= 60 and checkpoints and generator.random() < 0.4:
            builder.aggregates = generator.choice(checkpoints)
        kept_rows = [row for row in rows if row[4] not in retracted_offsets]
        expected_events = select_expected_events(kept_rows, deletions, config, builder.published_offset, now_ms)

        builder.update_aggregates(config, now_ms, lambda: generator.random() < 0.9)

        if not builder.aggregates.unread_offset:
            assert builder.read_graph_events() == expected_events
            checkpoints.append(builder.aggregates)
        totals = sum_read_rows(builder.cut, builder.aggregates)
        read_rows = [row[:4] for row in rows if row[4] >= totals.first_offset]
        checksum = hash_events(create_events(*zip(*read_rows, strict=True))).sum() if read_rows else 0
        assert (totals.count, int(totals.checksum, 16)) == (len(read_rows), checksum)
        assert len(read_rows) == len(rows) or config.build.history_window or builder.aggregates.unread_offset


def append_day(log, day, event_count=2000):
    events = create_topic_events(200, 100, event_count, seed=day)
    timestamps = pa.array(events["timestamp"].to_numpy() + day * DAY_MS)
    log.append_events(events.set_column(3, "timestamp", timestamps), ACKNOWLEDGED_AT + day * DAY_MS)
    return ACKNOWLEDGED_AT + day * DAY_MS


def count_reads(log):
    return Counter((segment.last_offset, slot) for segment, slots in log.reads for slot in slots)


@pytest.fixture
def config():
    return parse_config({"build": {"event_budget": 6000, "task_memory": "1MiB"}})


def test_daily_builds_read_each_segment_once_and_write_the_files_of_a_build_from_scratch(tmp_path, config):
    builder = Builder(tmp_path / "incremental", log := MemoryLog())
    for day in range(20):
        log.delete_user(str(day), ACKNOWLEDGED_AT + (day - 1) * DAY_MS)
        builder.update_aggregates(config, now_ms := append_day(log, day))
        assert count_reads(log) == {(log.offset, slot): 1 for slot in range(SLOT_COUNT)}
        assert sum(part.event_count for part in builder.aggregates.parts) < 2 * config.build.event_budget
    reference = Builder(tmp_path / "reference", log)
    reference.update_aggregates(config, now_ms)
    manifest = builder.build_graph()
    assert manifest == reference.build_graph()
    assert 5990 < manifest.event_count <= 6000 and manifest.is_budget_binding
    clicks, purchases = (manifest.retained_events[name] for name in ("click", "purchase"))
    assert purchases.event_count > 2 * clicks.event_count and purchases.max_age_seconds > 3 * clicks.max_age_seconds


def test_only_a_retraction_of_aggregated_events_rereads_the_log(tmp_path, config):
    builder = Builder(tmp_path, log := MemoryLog())
    append_day(log, 0)
    builder.update_aggregates(config, append_day(log, 1))
    now_ms = append_day(log, 2)
    for event_range, expected_offsets in (EventRange(start_time=now_ms), {3}), (EventRange(2, 2), {1, 2, 3}):
        log.retract_events(event_range)
        builder.update_aggregates(config, now_ms)
        assert {offset for offset, _ in count_reads(log)} == expected_offsets
    builder.update_aggregates(config, now_ms)
    assert not log.reads and len(builder.read_graph_events()) == 2000


def test_parts_of_one_slot_share_one_read(tmp_path, config, monkeypatch):
    builder, reference = Builder(tmp_path / "split", log := MemoryLog()), Builder(tmp_path / "reference", log)
    append_day(log, 0)
    reference.update_aggregates(config, now_ms := append_day(log, 1))
    monkeypatch.setattr("coengage.build.aggregate_merger.get_partition_count", lambda *_: 2 * SLOT_COUNT)
    monkeypatch.setattr("coengage.build.aggregate_merger.get_max_task_events", lambda *_: 40)
    monkeypatch.setattr("coengage.build.aggregate_merger._MIN_SPLIT_TASK_COUNT", 1)
    builder.update_aggregates(config, now_ms)
    assert set(count_reads(log).values()) == {1} and all(len(slots) > 1 for _, slots in log.reads)
    assert builder.read_graph_events() == reference.read_graph_events()


def test_only_lost_parts_reread_the_log_and_every_late_build_makes_progress(tmp_path, config):
    builder = Builder(tmp_path, log := MemoryLog())
    for day in range(9):
        builder.update_aggregates(config, now_ms := append_day(log, day))
    expected_events, slot_count = builder.read_graph_events(), SLOT_COUNT // len(builder.aggregates.parts)
    builder.lose_parts(lambda index: index == 0)
    for first_offset in 7, 4, 1:
        builder.update_aggregates(config, now_ms, has_time=lambda: False)
        offsets = range(first_offset, first_offset + 3)
        assert count_reads(log) == {(offset, slot): 1 for offset in offsets for slot in range(slot_count)}
        assert sum_read_rows(builder.cut, builder.aggregates).first_offset == first_offset
        assert builder.build_graph().history_complete == (first_offset == 1)
    assert slot_count < SLOT_COUNT and builder.read_graph_events() == expected_events


def test_unreadable_old_segments_delay_new_events_only_until_they_are_overdue(tmp_path, config, monkeypatch):
    def read_rows(cut, slots):
        if cut.event_segments[0].first_offset == 1:
            raise BuildError("merge", "no copy")
        return read_all_rows(cut, slots)

    builder, read_all_rows = Builder(tmp_path, log := MemoryLog()), MemoryCut.read_rows
    builder.update_aggregates(config, append_day(log, 0))
    builder.aggregates, now_ms = None, append_day(log, 1)
    monkeypatch.setattr(MemoryCut, "read_rows", read_rows)
    with pytest.raises(BuildError):
        builder.update_aggregates(config, now_ms)
    builder.update_aggregates(config, now_ms, is_overdue=True)
    assert (builder.aggregates.unread_offset, sum_read_rows(builder.cut, builder.aggregates).count) == (1, 2000)


def test_a_segment_that_differs_from_its_descriptor_fails_the_build(tmp_path, config):
    append_day(log := MemoryLog(), 0)
    log.merge_last_segments()
    [(segment, rows)] = log.tables.items()
    for log.tables[segment] in rows[1:], pa.concat_tables([rows[1:], rows[1:2]]):
        with pytest.raises(CorruptFileError, match="whose descriptor has row_count=2000"):
            Builder(tmp_path, log).update_aggregates(config, ACKNOWLEDGED_AT)

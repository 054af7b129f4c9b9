import math
import statistics
from collections import Counter
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.build.memory_source import MemoryEventSource
from coengage.core.ids import hash_ids
from coengage.core.rows import Rows
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import add_log_columns
from coengage.events.values import decode_values
from coengage.graph import aggregation, event_sets, vocabularies
from tests.support.graph_reference import ACKNOWLEDGED_AT, aggregate_table, create_events

EVENT_WEIGHTS = {"click": 1.5, "purchase": 4.0}
IDS = st.sampled_from(["7", "007", "é", "a:1", "a", "a\0", "9007199254740993", "x" * 256])
TIMESTAMPS = st.sampled_from([-5, 0, 1, 1_700_000_000_000, ACKNOWLEDGED_AT + 1])
EVENTS = st.lists(st.tuples(IDS, IDS, st.sampled_from(["click", "purchase", "removed"]), TIMESTAMPS), max_size=60)


def aggregate_rows(rows):
    return aggregate_table(create_events(*([row[column] for row in rows] for column in range(4))), EVENT_WEIGHTS)


@given(EVENTS)
def test_aggregate_agrees_with_dictionaries(rows):
    expected = {}
    listed_rows = {row for row in rows if row[2] in EVENT_WEIGHTS}
    for user, item, event_type, timestamp in listed_rows:
        weight, time, type_bits, strength = expected.get((user, item), (0, 0, 0, 0))
        expected[user, item] = (
            weight + EVENT_WEIGHTS[event_type],
            max(time, min(timestamp, ACKNOWLEDGED_AT)),
            type_bits | 1 << sorted(EVENT_WEIGHTS).index(event_type),
            max(strength, EVENT_WEIGHTS[event_type] / 4),
        )

    users, items, histories, ignored_event_counts, event_count, *_ = aggregate_rows(rows)

    actual = []
    for user, (start, end) in zip(users.decode_ids(), pairwise(histories.offsets), strict=True):
        assert np.all(np.diff(histories.timestamps[start:end]) <= 0)
        for entry in range(start, end):
            item = items.decode_ids()[histories.items[entry]]
            actual.append(((user, item), tuple(column[entry] for column in histories[2:6])))
    assert sorted(actual) == sorted(expected.items())
    assert set(items.decode_ids()) == {item for _, item in expected}
    assert event_count == len(listed_rows)
    assert ignored_event_counts == Counter(row[2] for row in set(rows) - listed_rows)


def test_event_types_from_the_eighth_share_a_bit():
    names = list("abcdefghij")
    events = create_events([0] * 10, range(10), names, range(10, 0, -1))
    histories = aggregate_table(events, dict.fromkeys(reversed(names), 1)).histories
    assert histories.event_types.tolist() == [1, 2, 4, 8, 16, 32, 64, 128, 128, 128]


@given(EVENTS)
def test_checksum_depends_only_on_the_set_of_events(rows):
    checksum = aggregate_rows(rows).event_checksum
    assert aggregate_rows(rows[::-1] + rows[:3]).event_checksum == checksum
    changes = [("u", "i", "click", 1), ("i", "u", "click", 1), ("u", "i", "purchase", 1), ("u", "i", "click", 2)]
    assert len({checksum, *(aggregate_rows([*rows, row]).event_checksum for row in changes)}) == 5


@given(st.lists(IDS))
def test_indexes_are_ranks_by_hash(ids):
    vocabulary, indexes = vocabularies.encode_ids(pa.chunked_array([ids], pa.string()))
    assert vocabulary.decode_ids() == sorted(set(ids), key=lambda value: hash_ids(pa.array([value]))[0])
    assert [vocabulary.decode_ids()[index] for index in indexes] == ids


@pytest.mark.parametrize("hash_mask", [2**64 - 1, 0xFF00_0000_0000_0FFF, 0xFFF0_0000_0000_0000])
def test_many_ids_are_ranked_by_hash_and_then_by_bytes(monkeypatch, hash_mask):
    """The masks give hashes that differ only in the bits that the first sort omits, and long runs of full slots."""
    monkeypatch.setattr(vocabularies, "hash_ids", lambda ids: hash_ids(ids) & np.uint64(hash_mask))
    ids = [str(number) * (number % 5) for number in np.random.default_rng(0).zipf(1.1, 20_000)]
    vocabulary, indexes = vocabularies.encode_ids(pa.chunked_array([ids[:7], ids[7:]]))
    expected = sorted(set(zip(vocabularies.hash_ids(pa.array(ids)).tolist(), ids, strict=True)))
    assert list(zip(vocabulary.hashes.tolist(), vocabulary.decode_ids(), strict=True)) == expected
    assert [expected[index][1] for index in indexes] == ids


def test_ids_with_equal_hashes_stay_distinct_and_are_ordered_by_bytes(monkeypatch):
    monkeypatch.setattr(vocabularies, "hash_ids", lambda ids: np.array(list(map(len, ids.to_pylist())), np.uint64))
    vocabulary, indexes = vocabularies.encode_ids(pa.chunked_array([["c", "aa", "a", "c", "b"]]))
    assert vocabulary.decode_ids() == ["a", "b", "c", "aa"]
    assert indexes.tolist() == [2, 3, 0, 2, 1]


@given(st.sets(st.text("ab", max_size=4)), st.sets(st.text("ab", max_size=4)))
def test_merged_vocabulary_keeps_colliding_ids_distinct_and_ordered(left_ids, right_ids):
    def sort_ids(ids):
        return sorted(ids, key=lambda value: (value.count("b"), value))

    def create_vocabulary(ids):
        hashes = np.array([value.count("b") << 61 for value in sort_ids(ids)], np.uint64)
        return vocabularies.Vocabulary(Rows.from_buffers([value.encode() for value in sort_ids(ids)]), hashes)

    merged, *indexes = vocabularies.merge_vocabularies(create_vocabulary(left_ids), create_vocabulary(right_ids))
    assert (ids := merged.decode_ids()) == sort_ids(left_ids | right_ids)
    assert merged.hashes.tolist() == create_vocabulary(ids).hashes.tolist()
    assert [[ids[index] for index in side] for side in indexes] == [sort_ids(left_ids), sort_ids(right_ids)]


@given(
    st.lists(
        st.tuples(
            *map(st.sampled_from, ["uvwx", "abcd", ["click", "like"], [0, 5, 15, 25]]),
            st.sampled_from([10, 20]),
            st.booleans(),
        ),
        max_size=40,
    )
)
def test_merge_of_stored_parts_equals_the_set_of_all_rows(rows):
    def create_set(rows):
        users, items, types, timestamps, times = ([row[column] for row in rows] for column in range(5))
        events = create_events(users, items, types, timestamps)
        return event_sets.create_event_set(add_log_columns(events, 0, pa.chunked_array([times], pa.int64())), 10)

    def describe_set(events):
        events = event_sets.remove_unused_ids(events)
        return [vocabulary.decode_ids() for vocabulary in events[:3]], [column.tolist() for column in events.entries]

    users = sorted("uvwx", key=lambda user: hash_ids(pa.array([user]))[0])
    stored = [create_set([row for row in rows if row[0] == user and row[5]]) for user in users]
    merged = event_sets.merge_sets(stored, create_set([row for row in rows if not row[5]]))
    assert describe_set(merged) == describe_set(create_set(rows))


def test_a_retry_does_not_make_a_future_event_newer():
    events = create_events(["u"], ["i"], timestamps=[9000])
    tables = [
        table for time in (2000, 1000) for table in MemoryEventSource(events, time).read_events(range(SLOT_COUNT))
    ]
    assert aggregation.aggregate_events(pa.concat_tables(tables), EVENT_WEIGHTS).histories.timestamps.tolist() == [1000]


@given(
    st.lists(st.tuples(st.sampled_from("ab"), st.sampled_from([10, 20]), st.sampled_from([None, 0, 0.5, 3, 2.0**90]))),
    st.integers(0, 8),
)
def test_the_highest_value_of_the_latest_epoch_stays(copies, middle):
    def create_set(rows):
        items, times, values = ([row[column] for row in rows] for column in range(3))
        events = create_events(items, items).append_column("value", pa.array(values, pa.float64()))
        return event_sets.create_event_set(add_log_columns(events, 0, pa.chunked_array([times], pa.int64())), 10)

    ordered = sorted((time, -1 if value is None else value, item) for item, time, value in copies)
    for events in (
        create_set(copies),
        event_sets.merge_sets([create_set(copies[:middle])], create_set(copies[middle:])),
    ):
        values = np.nan_to_num(decode_values(events.entries.values), nan=-1)
        assert dict(zip(events.users.decode_ids(), values, strict=True)) == {item: value for _, value, item in ordered}


FEEDBACK_WEIGHTS = {"click": 1.0, "like": 2.0, "impression": 0.0, "dislike": -1.0, "skip": -0.25}
FEEDBACK_EVENTS = st.dictionaries(
    st.tuples(st.sampled_from("uv"), st.sampled_from("abc"), st.integers(1, 9)),
    st.tuples(st.sampled_from(sorted(FEEDBACK_WEIGHTS)), st.sampled_from([None, 0, 2, 96])),
    min_size=8,
)


@given(FEEDBACK_EVENTS)
def test_values_and_unused_types_agree_with_a_plain_fold(events):
    expected = {}
    for (user, item, time), (event_type, value) in sorted(events.items()):
        (total, _), weight = expected.get((user, item), (0, 0)), FEEDBACK_WEIGHTS[event_type]
        median = statistics.median([other for name, other in events.values() if name == event_type and other] or [1])
        factor = 1 if value is None else max(math.log2(1 + value / median), 1 / 64)
        if weight > 0:
            expected[user, item] = total + weight * factor, time

    (users, items, times), (types, values) = zip(*events, strict=True), zip(*events.values(), strict=True)
    table = create_events(users, items, types, times).append_column("value", pa.array(values, pa.float64()))
    aggregate, actual = aggregate_table(table, FEEDBACK_WEIGHTS), {}
    histories = aggregate.histories
    for user, (start, end) in zip(aggregate.users.decode_ids(), pairwise(histories.offsets), strict=True):
        entries = list(zip(*(column[start:end].tolist() for column in histories[1:4]), strict=True))
        assert entries and entries == sorted(entries, key=lambda entry: -entry[2])
        actual |= {(user, aggregate.items.decode_ids()[entry[0]]): pytest.approx(entry[1:]) for entry in entries}
    assert aggregate.event_count == len(events)
    assert actual == expected
    assert aggregate.event_gains.gains.sum() == pytest.approx(np.log1p(aggregate.histories.weights).sum(), rel=1e-5)

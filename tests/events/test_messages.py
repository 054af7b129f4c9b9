import json

import pyarrow as pa
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from coengage import InvalidInputError
from coengage.events.messages import decode_messages
from coengage.events.read_options import ReadOptions
from coengage.events.schema import EVENT_SCHEMA
from coengage.events.tables import read_event_table

EVENT_TYPES = ["click", "like"]
MESSAGE_TIME = 1_600_000_000_000
EVENT = {"user_id": "ana", "item_id": "tent"}
TIMESTAMPS = [
    *(None, True, {}, 12, 1_700_000_000, 1_700_000_000.25, 1_700_000_000_123, 1_700_000_000_123_999_999, 10**30),
    *(20240315, 12345678, 87654321, "1700000000123999999", "9999999999999999999", "1700000000.5", "45000", "never"),
    *("2024-03-15T10:00:00Z", "2024-03-15 10:00:00.5", "2024-13-45", "03/04/2024", "15/03/2024", "03/15/2024"),
]
IDS = st.sampled_from(["ana", "ben", "007", 7, 12.0, 2**63]) | st.sampled_from(["é", 1.5, "", None, True, "x" * 257])
RECORDS = st.fixed_dictionaries(
    {"user_id": IDS, "item_id": IDS | st.lists(IDS, max_size=2)},
    optional={"event_type": st.sampled_from(["like", "LIKE", "x", None, 3]), "timestamp": st.sampled_from(TIMESTAMPS)},
)


def decode_records(records, **options):
    values = [record if isinstance(record, bytes) else json.dumps(record).encode() for record in records]
    timestamps = [MESSAGE_TIME + index for index in range(len(values))]
    events, causes = decode_messages(values, timestamps, ReadOptions(**options), EVENT_TYPES)
    return events.cast(EVENT_SCHEMA).to_pylist(), causes


@settings(max_examples=150)
@given(st.lists(RECORDS, max_size=20))
@example([EVENT | {"timestamp": timestamp} for timestamp in TIMESTAMPS])
def test_batch_equals_import_of_each_message_alone(records):
    expected_events, invalid_indexes = [], set()
    for index, record in enumerate(records):
        try:
            table = read_event_table([record], event_types=EVENT_TYPES, default_timestamp=MESSAGE_TIME + index)
            expected_events += table.to_pylist()
        except InvalidInputError:
            invalid_indexes.add(index)
    events, causes = decode_records(records)
    assert (events, set(causes)) == (expected_events, invalid_indexes)


@pytest.mark.parametrize(
    ("record", "cause"),
    [
        (b"", "expected a JSON object"),
        (b'{"user_id": "\xff", "item_id": 1}', "expected a JSON object"),
        (json.dumps(EVENT).encode() * 2, "expected a JSON object"),
        pytest.param(b"[" * 100_000, "expected a JSON object", id="deep nesting"),
        ([EVENT], "expected a mapping"),
        ({"item_id": "tent"}, "no column 'user_id'"),
        (EVENT | {"created_at": 1, "received_at": 2}, "all match"),
        (EVENT | {"time": 12}, "may hold durations"),
        (EVENT | {"timestamp": "03/04/2024"}, "is ambiguous"),
        (EVENT | {"event_type": "view"}, "unknown types ['view']"),
        (EVENT | {"item_id": ["tent", ""]}, "empty string"),
    ],
)
def test_invalid_message_affects_no_other_message(record, cause):
    events, causes = decode_records([EVENT, record, EVENT])
    assert [event["timestamp"] for event in events] == [MESSAGE_TIME, MESSAGE_TIME + 2]
    assert list(causes) == [1] and cause in causes[1]
    assert decode_records([record]) == ([], {0: causes[1]})


def test_import_options_apply_to_every_message():
    record = {"user": {"id": 7}, "sku": "tent", "kind": "FAVORITE"}
    events, causes = decode_records(
        [record | {"at": "02/01/1970"}, record],
        user_column="user.id",
        item_column="sku",
        event_type_column="kind",
        event_type_map={"FAVORITE": "like"},
        timestamp_column="at",
        timestamp_format="%d/%m/%Y",
    )
    (event,) = events
    assert event.items() >= {"user_id": "7", "item_id": "tent", "event_type": "like", "timestamp": 86_400_000}.items()
    assert list(causes) == [1] and "no column 'at'" in causes[1]


@pytest.mark.parametrize("message_timestamp", [-1, 2**62])
def test_event_needs_own_timestamp_if_message_timestamp_is_invalid(message_timestamp):
    values = [json.dumps(record).encode() for record in (EVENT, EVENT | {"timestamp": MESSAGE_TIME})]
    events, causes = decode_messages(values, [message_timestamp] * 2, ReadOptions(), EVENT_TYPES)
    assert events["timestamp"].cast(pa.int64()).to_pylist() == [MESSAGE_TIME]
    assert list(causes) == [0]


@pytest.mark.parametrize(
    "fields",
    [[{"timestamp": "2024-03-04T12"}, {"timestamp": "2024-03-04T12:00:00Z"}], [{"timestamp": 5}, {"ts": 10**9}]],
)
def test_valid_message_is_not_refused_for_its_batch(fields):
    assert decode_records([EVENT | field for field in fields])[1] == {}


@pytest.mark.parametrize("options", [{}, {"user_column": "user_id.id"}])
def test_message_of_any_depth_is_only_invalid(options):
    values = [b'{"item_id": 1, "user_id": %b1%b}' % (b"[" * depth, b"]" * depth) for depth in range(300, 1100)]
    assert len(decode_records(values, **options)[1]) == len(values)

import contextlib
import json
import pickle
import subprocess
import sys
from datetime import UTC, date, datetime, timedelta, timezone
from functools import partial

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coengage.core.errors import BatchTooLargeError, InvalidEventError, InvalidInputError, UnsupportedMediaTypeError
from coengage.events.decoding import (
    ARROW_MEDIA_TYPE,
    JSON_MEDIA_TYPE,
    NDJSON_MEDIA_TYPE,
    decode_events,
    encode_events,
)
from coengage.events.read_options import ReadOptions
from coengage.events.schema import EVENT_SCHEMA, MAX_BATCH_ROWS, MAX_BODY_BYTES
from coengage.events.tables import read_event_table
from coengage.events.validation import normalize_events

EVENT_TYPES = ("click", "like")
DEFAULT_TIMESTAMP = 1234
VALID_RECORD = {"user_id": "u", "item_id": "i"}

ids = st.text(min_size=1, max_size=20) | st.integers(-(2**63), 2**64 - 1)
records = st.fixed_dictionaries(
    {"user_id": ids, "item_id": ids},
    optional={
        "event_type": st.sampled_from(EVENT_TYPES),
        "timestamp": st.integers(-(10**12), 10**7) | st.integers(10**12, 10**13),
    },
)
json_values = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(st.characters(exclude_categories=())),
    lambda children: st.lists(children) | st.dictionaries(st.sampled_from(EVENT_SCHEMA.names), children),
    max_leaves=4,
)


def decode(body, media_type):
    return decode_events(body, media_type, EVENT_TYPES, DEFAULT_TIMESTAMP)


def decode_json(rows):
    return decode(json.dumps(rows).encode(), "Application/JSON; charset=utf-8")


def decode_ndjson(rows):
    return decode("\r\n\n".join(map(json.dumps, rows)).encode(), NDJSON_MEDIA_TYPE)


def write_stream(table, max_chunksize=None, **options):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema, options=pa.ipc.IpcWriteOptions(**options)) as writer:
        writer.write_table(table, max_chunksize)
    return sink.getvalue().to_pybytes()


def decode_columns(**columns):
    row_count = len(next(iter(columns.values())))
    table = pa.table({"user_id": ["u"] * row_count, "item_id": ["i"] * row_count} | columns)
    return decode(write_stream(table), ARROW_MEDIA_TYPE)


def assert_valid(events):
    events.validate(full=True)
    assert events.schema == EVENT_SCHEMA
    for event in events.to_pylist():
        assert 1 <= len(event["user_id"].encode()) <= 256 and 1 <= len(event["item_id"].encode()) <= 256
        assert event["event_type"] in EVENT_TYPES and event["timestamp"] is not None


@given(st.lists(records, max_size=8))
def test_all_formats_agree_with_the_reference(rows):
    expected = [
        {"event_type": "click", "timestamp": DEFAULT_TIMESTAMP}
        | row
        | {"user_id": str(row["user_id"]), "item_id": str(row["item_id"])}
        for row in rows
    ]
    for convert in (decode_json, decode_ndjson):
        assert convert(rows).to_pylist() == expected
    assert decode(encode_events(decode_json(rows)), ARROW_MEDIA_TYPE).to_pylist() == expected


@pytest.mark.parametrize("convert", [decode_json, decode_ndjson])
@pytest.mark.parametrize(
    ("field", "value"),
    [
        *(("user_id", value) for value in (None, "", "é" * 129, 1.5, 1e16, True, 2**64, -(2**63) - 1, ["u"])),
        ("item_id", None),
        *(("event_type", value) for value in ("view", "", 3)),
        *(("timestamp", value) for value in ("yesterday", "01/02/2024", -(10**15), 10**30, True)),
    ],
)
def test_invalid_value_names_its_row_and_field(convert, field, value):
    with pytest.raises(InvalidEventError, match=f"row 2, field {field}: ") as raised:
        convert([VALID_RECORD, VALID_RECORD, VALID_RECORD | {field: value}, VALID_RECORD])
    error = pickle.loads(pickle.dumps(raised.value))
    assert (error.row, error.field) == (2, field)


@pytest.mark.parametrize("convert", [decode_json, decode_ndjson])
def test_missing_field_and_non_object_row_are_located(convert):
    with pytest.raises(InvalidEventError, match="row 1, field item_id: a value is required"):
        convert([VALID_RECORD, {"user_id": "u"}])
    with pytest.raises(InvalidInputError, match="row 1"):
        convert([VALID_RECORD, 5])


@pytest.mark.parametrize(
    "column",
    [
        *(pa.array(["7", "12345678901234"], kind) for kind in (pa.large_string(), pa.string_view(), pa.binary())),
        *(pa.array([7, 12345678901234], kind) for kind in (pa.uint64(), pa.float64(), pa.decimal128(38, 10))),
        pa.array([7, 12345678901234]).dictionary_encode(),
        pa.array(["x" * 300, "7", "12345678901234"]).dictionary_encode()[1:],
        pa.table(pl.DataFrame({"id": ["7", "12345678901234"]}, {"id": pl.Categorical}))["id"],
        pa.chunked_array([["7"], [], ["12345678901234"]]),
    ],
)
def test_arrow_id_types(column):
    assert decode_columns(item_id=column)["item_id"].to_pylist() == ["7", "12345678901234"]


@pytest.mark.parametrize(
    ("column", "row"),
    [
        (pa.array([1.0, 2.5]), 1),
        (pa.array([1, 2], pa.decimal128(5, 0)).view(pa.decimal128(5, 10**6)), None),
        (pa.array([1.0, None]), 1),
        (pa.array([b"a", b"\xff"]), 1),
        (pa.array(["a", "b" * 257], pa.string_view()), 1),
        (pa.DictionaryArray.from_arrays([0, 1], ["a", None]), 1),
        (pa.array([[1], [2]]), None),
    ],
)
def test_invalid_arrow_ids(column, row):
    with pytest.raises(InvalidEventError) as raised:
        decode_columns(user_id=column)
    assert (raised.value.row, raised.value.field) == (row, "user_id")


@pytest.mark.parametrize(
    "value",
    [
        "2023-11-14T22:13:20.123Z",
        "2023-11-14t22:13:20.123999999z",
        "2023-11-15 00:13:20.123+02:00",
        1_700_000_000_123.4,
        1_700_000_000.123,
        "1700000000123456",
        "2023-11-14 22:13:20.123",
        np.int64(1_700_000_000_123),
        datetime(2023, 11, 14, 22, 13, 20, 123999),
        datetime(2023, 11, 14, 23, 13, 20, 123000, timezone(timedelta(hours=1))),
        pd.Timestamp(1_700_000_000_123_456_000, tz=UTC),
    ],
)
def test_timestamp_spellings(value):
    expected = [1_700_000_000_123, DEFAULT_TIMESTAMP]
    if isinstance(value, str | float):
        assert decode_json([VALID_RECORD | {"timestamp": value}, VALID_RECORD])["timestamp"].to_pylist() == expected
    assert decode_columns(timestamp=[value, None])["timestamp"].to_pylist() == expected


@pytest.mark.parametrize(
    "fields",
    [
        {"eventType": "like", "timestamp": 1_710_534_000},
        {"event": "like", "created_at": "2024-03-15 20:20:00", "watch_time": 5},
        {"Action": "like", "ts": 202403152020},
        {"event_type": "like", "type": "track", "Timestamp": "1710534000000000", "date": "today"},
        {"user_action": "like", "created_utc": 1_710_534_000},
    ],
)
def test_event_means_the_same_in_every_entry_point(fields, tmp_path):
    rows, path = [VALID_RECORD | fields], tmp_path / "events.csv"
    pd.DataFrame(rows).to_csv(path)
    tables = [
        decode_json(rows),
        decode_ndjson(rows),
        decode(write_stream(pa.Table.from_pylist(rows)), ARROW_MEDIA_TYPE),
    ]
    expected = VALID_RECORD | {"event_type": "like", "timestamp": 1_710_534_000_000}
    for table in (*tables, *map(read_event_table, (rows, pd.DataFrame(rows), path))):
        assert table.to_pylist() == [expected]
    for convert in (decode_json, read_event_table):  # The other events of a batch don't change the meaning.
        assert convert([expected, *rows]).to_pylist() == [expected] * 2


def decode_arrow(rows):
    return decode(write_stream(pa.Table.from_pylist(rows)), ARROW_MEDIA_TYPE)


@pytest.mark.parametrize(
    "convert", [decode_json, decode_ndjson, decode_arrow, partial(read_event_table, event_types=EVENT_TYPES)]
)
def test_entry_points_accept_the_same_spellings(convert):
    rows = [{"userId": 12.0, "Item ID": "i", "event_type": "LIKE", "timestamp": 5}]
    assert convert(rows).to_pylist() == [{"user_id": "12", "item_id": "i", "event_type": "like", "timestamp": 5}]
    with pytest.raises(InvalidEventError, match="'time' may hold durations"):
        convert([VALID_RECORD | {"time": 35}])


@pytest.mark.parametrize("fields", [{"created_at": 1, "event_time": 2}, {"ts": [1]}, {"time": "noon"}])
def test_ambiguous_or_invalid_alias_names_its_row(fields):
    with pytest.raises(InvalidEventError, match="row 1, field timestamp"):
        decode_json([VALID_RECORD, VALID_RECORD | fields])


def test_server_keeps_the_unit_that_the_client_chose():
    events = read_event_table([VALID_RECORD | {"timestamp": 10**9}], ReadOptions(timestamp_format="ms"))
    assert decode(encode_events(events), ARROW_MEDIA_TYPE)["timestamp"].to_pylist() == [10**9]


def test_timestamp_units_and_overflow():
    for column in ([date(1970, 1, 2)], pa.array([86400], pa.timestamp("s")), pa.array([86_400_000], pa.date64())):
        assert decode_columns(timestamp=column)["timestamp"].to_pylist() == [86_400_000]
    with pytest.raises(InvalidEventError, match="row 1, field timestamp"):
        decode_columns(timestamp=pa.array([0, 2**62], pa.timestamp("s")))


def test_any_event_type_is_valid_without_a_list():
    table = pa.table({"user_id": [1, 2], "item_id": [1, 2], "event_type": ["view", None], "other": [0.5, 1.5]})
    assert normalize_events(table, None, 0)["event_type"].to_pylist() == ["view", "click"]


@pytest.mark.parametrize("compression", ["zstd", "lz4"])
def test_decompression_is_bounded(compression):
    table = pa.table({"user_id": ["u"] * 1000, "item_id": ["i"] * 1000})
    assert decode(write_stream(table, compression=compression), ARROW_MEDIA_TYPE).num_rows == 1000
    padding = pa.repeat("x" * 70_000, 1000)
    for column in (padding, pa.DictionaryArray.from_arrays(np.arange(1000), padding)):
        with pytest.raises(BatchTooLargeError, match="after decoding"):
            decode(write_stream(table.append_column("padding", column), compression=compression), ARROW_MEDIA_TYPE)


def test_size_limits_and_media_type():
    with pytest.raises(BatchTooLargeError, match=f"{MAX_BODY_BYTES} bytes"):
        decode(bytes(MAX_BODY_BYTES + 1), JSON_MEDIA_TYPE)
    with pytest.raises(BatchTooLargeError, match=f"{MAX_BATCH_ROWS} events"):
        decode(b'{"user_id":1,"item_id":1}\n' * (MAX_BATCH_ROWS + 1), NDJSON_MEDIA_TYPE)
    with pytest.raises(BatchTooLargeError, match=f"{MAX_BATCH_ROWS} events"):
        decode_columns(user_id=np.arange(MAX_BATCH_ROWS + 1))
    with pytest.raises(BatchTooLargeError, match="braces"):
        decode(b"{}\n" * 5 * MAX_BATCH_ROWS, NDJSON_MEDIA_TYPE)
    with pytest.raises(BatchTooLargeError, match="messages"):
        decode(write_stream(pa.table({"user_id": np.arange(10_001)}), max_chunksize=1), ARROW_MEDIA_TYPE)
    with pytest.raises(UnsupportedMediaTypeError, match="text/csv"):
        decode(b"[]", "text/csv")


@settings(max_examples=300)
@given(st.lists(st.builds(dict.__or__, records, st.dictionaries(st.sampled_from(EVENT_SCHEMA.names), json_values))))
def test_arbitrary_json_values_are_valid_or_refused(rows):
    for convert in (decode_json, decode_ndjson):
        with contextlib.suppress(InvalidInputError):
            assert_valid(convert(rows))


FUZZ_ROWS = [{"user_id": "user-é", "item_id": 7, "event_type": "like", "timestamp": "2024-01-01T00:00:00Z"}] * 3
FUZZ_BODIES = [
    (json.dumps(FUZZ_ROWS).encode(), JSON_MEDIA_TYPE),
    ("\n".join(map(json.dumps, FUZZ_ROWS)).encode(), NDJSON_MEDIA_TYPE),
    (write_stream(decode_json(FUZZ_ROWS)), ARROW_MEDIA_TYPE),
    (write_stream(decode_json(FUZZ_ROWS), compression="zstd"), ARROW_MEDIA_TYPE),
    (write_stream(pa.table(pl.DataFrame(FUZZ_ROWS).cast({"event_type": pl.Categorical}))), ARROW_MEDIA_TYPE),
]


@settings(max_examples=2000)
@given(st.sampled_from(FUZZ_BODIES), st.randoms(use_true_random=True))
def test_mutated_bodies_are_valid_or_refused(sample, generator):
    body = bytearray(sample[0])
    for _ in range(generator.randint(1, 3)):
        body[generator.randrange(len(body))] = generator.choice([0, 1, 255, generator.randrange(256)])
    with contextlib.suppress(InvalidInputError):
        assert_valid(decode(bytes(body[: generator.randrange(8 * len(body))]), sample[1]))


def test_decoding_does_not_import_numba():
    program = "import sys, coengage.events.decoding; assert 'numba' not in sys.modules"
    subprocess.run([sys.executable, "-c", program], check=True)

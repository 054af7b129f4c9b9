"""The event field `value` in every input."""

import datetime
import decimal
import json

import pyarrow as pa
import pytest

from coengage.core.errors import InvalidEventError
from coengage.events.decoding import ARROW_MEDIA_TYPE, JSON_MEDIA_TYPE, decode_events, encode_events
from coengage.events.messages import decode_messages
from coengage.events.read_options import ReadOptions
from coengage.events.schema import EVENT_SCHEMA
from coengage.events.tables import read_event_table

EVENT = {"user_id": "u", "item_id": "i", "event_type": "click", "timestamp": 1_700_000_000_000}


def decode_json(events):
    return decode_events(json.dumps(events).encode(), JSON_MEDIA_TYPE, ["click"], 0)


def decode_client_body(events):
    return decode_events(encode_events(read_event_table(events)), ARROW_MEDIA_TYPE, ["click"], 0)


def decode_queue(events):
    return decode_messages([json.dumps(event) for event in events], [0] * len(events), ReadOptions(), ["click"])[0]


@pytest.mark.parametrize("decode", [decode_json, decode_client_body, decode_queue])
@pytest.mark.parametrize("key", ["value", "Value"])
def test_values_are_exact_and_optional(decode, key):
    events = [EVENT, *(EVENT | {key: value} for value in (19.99, 0, 7, " 1e3", None))]
    assert decode(events)["value"].to_pylist() == [None, 19.99, 0, 7, 1000, None]
    assert decode([EVENT, EVENT | {key: None}]).column_names == EVENT_SCHEMA.names


@pytest.mark.parametrize("decode", [decode_json, decode_client_body])
@pytest.mark.parametrize("value", [-1, 1e31, "1,5", "$3", "inf", [1, 2], True])
def test_invalid_value_names_its_row(decode, value):
    with pytest.raises(InvalidEventError) as error:
        decode([EVENT | {"value": 1}, EVENT | {"value": value}])
    assert (error.value.row, error.value.field) == (1, "value")


@pytest.mark.parametrize(
    "column",
    [
        pa.array([90, None], pa.uint8()),
        pa.array([90, float("nan")], pa.float32()),
        pa.array([decimal.Decimal("90.00"), None]),
        pa.array([datetime.timedelta(seconds=90), None]),
        pa.array(["90", ""]).dictionary_encode(),
    ],
)
def test_column_types(column):
    table = pa.Table.from_pylist([EVENT] * 2).append_column("watch_time", column)
    assert read_event_table(table, ReadOptions(value_column="watch_time"))["value"].to_pylist() == [90, None]


def test_files_with_and_without_values(tmp_path):
    (tmp_path / "a.csv").write_text("user_id,item_id\nu,i\n")
    (tmp_path / "b.csv").write_text("user_id,item_id,value\nu,i,2.5\nu,j,NA\nu,k,\n")
    assert read_event_table(tmp_path)["value"].to_pylist() == [None, 2.5, None, None]
    assert read_event_table(tmp_path, ReadOptions(value_column="-")).schema == EVENT_SCHEMA

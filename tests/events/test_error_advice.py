"""Misspelled fields, and the advice that errors give to commands and to HTTP clients."""

import json

import pyarrow as pa
import pytest

from coengage import InvalidInputError
from coengage.events.decoding import ARROW_MEDIA_TYPE, JSON_MEDIA_TYPE, decode_events
from coengage.events.ipc import write_stream
from coengage.events.item_decoding import decode_items
from tests.support.event_files import read_rows

PAIR = {"user_id": "ana", "item_id": "tent"}


@pytest.mark.parametrize("name", ["evnt_type", "eventTpye", "event_types", "event_tipe", "timestmap", "timestam"])
def test_misspelled_field_is_refused(name):
    records = [PAIR | {name: "like"}]
    for read_records in (
        lambda: read_rows(records),
        lambda: read_rows(pa.Table.from_pylist(records)),
        lambda: decode_events(json.dumps(records).encode(), JSON_MEDIA_TYPE, None, 0),
        lambda: decode_events(write_stream(pa.Table.from_pylist(records)), ARROW_MEDIA_TYPE, None, 0),
    ):
        with pytest.raises(InvalidInputError, match=f"'{name}' looks like a misspelling"):
            read_records()
    assert read_rows(records, event_type_column="-", timestamp_column="-")[0]["event_type"] == "click"


def test_similar_names_are_ignored():
    assert read_rows([PAIR | {"element_type": "a", "event_subtype": "b", "values": 1}])[0]["event_type"] == "click"
    assert read_rows([PAIR | {"event_type": "like", "event_types": ["a"]}])[0]["event_type"] == "like"


@pytest.mark.parametrize(
    ("path", "fields"),
    [
        ("events", {"value": -1}),
        ("events", {"event_type": "unknown"}),
        ("events", {"evnt_type": "click"}),
        ("events", {"action": "click", "verb": "click"}),
        ("events", {"time": 5}),
        ("events", {"timestamp": "soon"}),
        ("events", {"timestamp": 638461008000000000}),
        ("items", {"price": {"amount": 1}}),
        ("items", dict.fromkeys(map(str, range(100)))),
    ],
)
def test_http_error_advises_no_option(path, fields):
    body = json.dumps([PAIR | fields]).encode()
    with pytest.raises(InvalidInputError, match="--") as failure:
        decode_events(body, JSON_MEDIA_TYPE, ["click"], 0) if path == "events" else decode_items(body, JSON_MEDIA_TYPE)
    detail = failure.value.to_problem().detail
    assert "--" not in detail and str(failure.value).startswith(detail)

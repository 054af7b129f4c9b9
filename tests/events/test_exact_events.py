"""Events are saved as the input has them, or refused, wherever the chunks end."""

import bz2
import datetime
import json
import tarfile
import time
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from pyarrow import fs

from coengage import InvalidInputError
from coengage.client.json_records import convert_event
from coengage.core.errors import InvalidEventError
from coengage.events.decoding import ARROW_MEDIA_TYPE, JSON_MEDIA_TYPE, decode_events
from coengage.events.ipc import write_stream
from coengage.events.read_options import ReadOptions
from coengage.events.tables import ReadReport, read_event_table
from tests.support.event_files import read_pairs, write_file

PAIR = {"user_id": "ana", "item_id": "tent"}
EVENT = PAIR | {"event_type": "click", "timestamp": 0}


def read_events(events, **keywords):
    return read_event_table(events, ReadOptions(**keywords), report=ReadReport()).to_pylist()


def write_column(path, name, cells):
    pd.DataFrame([PAIR | {name: cell} for cell in cells]).to_csv(path / "a.csv", index=False)
    return path


@pytest.fixture(params=["one chunk", "small chunks"])
def chunk_sizes(request):
    if request.param == "small chunks":
        request.getfixturevalue("small_chunks")


@pytest.mark.filterwarnings("ignore:.*holds floats")
@pytest.mark.parametrize(
    ("name", "cells"),
    [
        ("timestamp", ["15/03/2024", "45386"]),
        ("timestamp", ["7", "45386", "15/03/2024"]),
        ("timestamp", ["03.04.2024", "03.15.2024"]),
        ("timestamp", ["15/03/2024", "03/15/2024"]),
        ("timestamp", ["638461008000000000"]),
        ("item_id", ["tent", "[11]"]),
        ("item_id", ["[11]", "tent"]),
        ("item_id", ["[tent]", "[stove]"]),
        ("item_id", ["12.0", "1.5"]),
        ("item_id", ["12", "12.0"]),
        ("value", ["1", "19,99"]),
    ],
)
def test_contradiction_in_a_later_chunk_cannot_be_skipped(tmp_path, small_chunks, name, cells):
    with pytest.raises(InvalidEventError, match=f"field {name}"):
        read_events(write_column(tmp_path, name, cells), skip_invalid_rows=True)


@pytest.mark.parametrize("cells", [["15/03/2024", "45386"], ["03.04.2024", "03.15.2024"], ["15/03/2024", "3/15/2024"]])
def test_contradiction_in_one_chunk_cannot_be_skipped(tmp_path, cells):
    with pytest.raises(InvalidEventError, match=r"line 3, .*--timestamp-format"):
        read_events(write_column(tmp_path, "timestamp", cells), skip_invalid_rows=True)


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ([[11], [12]], ["11", "12"]),
        ([[11], [], [11, 12]], ["11", "11", "12"]),
        ([("a", "b"), ("c",)], ["a", "b", "c"]),
        (["7", '="007"'], ["7", "007"]),
    ],
)
def test_item_cells_give_their_ids(tmp_path, chunk_sizes, cells, expected):
    assert [event["item_id"] for event in read_events(write_column(tmp_path, "item_id", cells))] == expected


def test_rounded_float32_is_refused():
    number = np.float32(1_710_496_801)
    nested = {"user": [{"id": "ana"}], "item_id": np.array([number])}
    for events, keywords in [
        (pd.DataFrame([PAIR]).assign(timestamp=np.array([number])), {}),
        ([PAIR | {"timestamp": number}], {}),
        (pa.table({"user_id": ["ana"], "item_id": pa.array([[number]], pa.list_(pa.float32()))}), {}),
        (pa.table(nested), {"user_column": "user.id"}),
        (pd.DataFrame(nested), {"user_column": "user.id"}),
    ]:
        with pytest.raises(InvalidEventError):
            read_events(events, **keywords)


@pytest.mark.parametrize("key", ["id", "sku"])
def test_elements_of_a_list_are_events(key):
    record = {"user_id": "ana", "events": [{key: "tent", "event_type": "like", "ts": 10**9, "value": 80}]}
    expected = PAIR | {"event_type": "like", "timestamp": 10**12, "value": 80}
    assert read_events([record], item_column=f"events.{key}") == [expected]


def test_time_of_a_nested_item_is_not_the_events():
    record = {"user_id": "ana", "product": {"sku": "tent", "created_at": 10**9}}
    with pytest.raises(InvalidInputError, match=r"product\.created_at.*--timestamp-column"):
        read_events([record], item_column="product.sku")
    assert read_events([record], item_column="product.sku", timestamp_column="-") == [EVENT]
    assert read_events([record | {"ts": 10**12}], item_column="product.sku") == [EVENT | {"timestamp": 10**12}]
    record = {"data": PAIR | {"ts": 10**12}}
    assert read_events([record], user_column="data.user_id", item_column="data.item_id")[0]["timestamp"] == 10**12


def test_two_lists_give_no_cross_product():
    record = {"user_id": "ana", "items": [{"sku": 1}, {"sku": 2}], "times": [{"t": 1}, {"t": 2}]}
    with pytest.raises(InvalidInputError, match="two lists"):
        read_events([record], item_column="items.sku", timestamp_column="times.t")


def test_column_has_one_meaning():
    assert read_events([{"user_id": "ana", "value": 7}], item_column="value") == [EVENT | {"item_id": "7"}]
    with pytest.raises(InvalidInputError, match="both user_id and"):
        read_events([{"a": 7}], user_column="a", item_column="a")


def test_polars_text_columns_allow_lists_and_invalid_rows():
    frame = pl.DataFrame({"user_id": ["ana", None], "item_id": [["tent", "stove"], ["lamp"]]})
    with pytest.raises(InvalidEventError, match="row 1, field user_id"):
        read_events(frame)
    assert read_events(frame, skip_invalid_rows=True) == [EVENT, EVENT | {"item_id": "stove"}]


def test_named_key_may_first_occur_in_a_later_chunk(tmp_path, small_chunks):
    records = [*[PAIR] * 4, PAIR | {"price": 80}]
    for events in (records, write_file(tmp_path / "a.jsonl", "\n".join(map(json.dumps, records)))):
        assert [event["value"] for event in read_events(events, value_column="price")] == [*[None] * 4, 80]
        with pytest.raises(InvalidInputError, match="no column 'cost'"):
            read_events(events, value_column="cost")


def test_range_index_of_a_parquet_file_is_a_column(tmp_path, small_chunks):
    pd.DataFrame({"user_id": "ana"}, pd.RangeIndex(1, 7, 2, name="item_id")).to_parquet(tmp_path / "a.parquet")
    assert read_pairs(tmp_path) == [("ana", "1"), ("ana", "3"), ("ana", "5")]


def test_float_partition_is_the_same_id_in_every_format(tmp_path):
    write_file(tmp_path / "user_id=12.0/a.csv", "item_id\ntent\n")
    pd.DataFrame({"item_id": ["tent"]}).to_parquet(tmp_path / "user_id=12.0/a.parquet")
    with pytest.warns(UserWarning, match="holds floats"):
        assert read_pairs(tmp_path) == [("12", "tent")] * 2


def test_unused_column_of_times_is_reported(tmp_path):
    frame = pd.DataFrame([PAIR | {"fecha": pd.Timestamp("2024-03-15")}])
    frame.to_csv(tmp_path / "a.csv", index=False)
    for events in (frame, pa.table(frame), frame.to_dict("records"), tmp_path):
        with pytest.warns(UserWarning, match=r"fecha.*--timestamp-column"):
            read_events(events)


@pytest.mark.parametrize("key", ["_value", "value ", "Value"])
def test_http_reads_the_spellings_of_value(key):
    record = EVENT | {key: 2.5}
    body = json.dumps([record]).encode()
    assert (
        decode_events(body, JSON_MEDIA_TYPE, None, 0).to_pylist() == read_events([record]) == [EVENT | {"value": 2.5}]
    )


@pytest.mark.parametrize("value", [Decimal("19.5"), np.float32(19.5), pd.Timedelta(seconds=19.5)], ids=repr)
def test_both_clients_send_the_same_value(value):
    records = [PAIR | {"value": value}, PAIR | {"value": pd.NA}]
    body = json.dumps(list(map(convert_event, records))).encode()
    expected = [EVENT | {"value": 19.5}, EVENT | {"value": None}]
    assert decode_events(body, JSON_MEDIA_TYPE, None, 0).to_pylist() == read_events(records) == expected


@pytest.mark.parametrize("key", ["user_id", "userId"])
@pytest.mark.parametrize("value", [np.True_, datetime.date(2026, 1, 1), datetime.timedelta(seconds=3)], ids=repr)
def test_both_clients_refuse_the_same_ids(key, value):
    record = {key: value, "item_id": "tent"}
    with pytest.raises(InvalidEventError, match="user_id"):
        read_events([record])
    with pytest.raises(InvalidEventError, match="user_id"):
        decode_events(json.dumps([convert_event(record)]).encode(), JSON_MEDIA_TYPE, None, 0)


def test_second_arrow_stream_refuses_the_body():
    with pytest.raises(InvalidInputError, match="one stream per request"):
        decode_events(2 * write_stream(pa.Table.from_pylist([PAIR])), ARROW_MEDIA_TYPE, None, 0)


def test_generator_may_reuse_its_containers():
    def generate_events():
        event = {"user_id": "", "item_id": []}
        for event["user_id"], event["item_id"][:] in [("ana", ["tent"]), ("ben", ["stove"])]:
            yield event

    assert read_pairs(generate_events()) == [("ana", "tent"), ("ben", "stove")]


def test_concatenated_objects_continue_after_a_malformed_one(tmp_path):
    path = write_file(tmp_path / "a.json", json.dumps(PAIR) + '{"user_id": }' + 3 * json.dumps(PAIR))
    assert len(read_pairs(path, report=(report := ReadReport()), skip_invalid_rows=True)) == 4
    assert report.skipped_counts.total() == 1


def test_name_of_the_local_zone_is_not_read_as_utc(monkeypatch, request):
    request.addfinalizer(time.tzset)
    request.addfinalizer(monkeypatch.undo)
    monkeypatch.setenv("TZ", "JST-9")
    time.tzset()
    with pytest.raises(InvalidEventError, match="zone name"):
        read_events([PAIR | {"timestamp": "1970 JST"}], timestamp_format="%Y %Z")
    assert read_events([PAIR | {"timestamp": "1970 UTC"}], timestamp_format="%Y %Z") == [EVENT]


def test_failed_listing_fails_a_pattern(tmp_path, monkeypatch):
    class FailingFileSystem(fs.LocalFileSystem):
        def get_file_info(self, selector):
            if getattr(selector, "base_dir", "").endswith("/b"):
                raise OSError("the connection failed")
            return super().get_file_info(selector)

    for name in "ab":
        write_file(tmp_path / name / "0.json", json.dumps(PAIR))
    monkeypatch.setattr(fs, "LocalFileSystem", FailingFileSystem)
    with pytest.raises(InvalidInputError, match="the connection failed"):
        read_events(tmp_path / "*/*.json")


def test_empty_parts_of_compressed_files_are_skipped(tmp_path):
    content = b"user_id,item_id\nana,tent\n"
    write_file(tmp_path / "a.csv.bz2", b"".join(map(bz2.compress, (content[:9], b"", content[9:]))))
    write_file(tmp_path / "a.csv.zst", b"\x50\x2aM\x18" + bytes(4) + pa.compress(content, "zstd", asbytes=True))
    assert read_events(tmp_path) == [EVENT] * 2


def test_tar_archive_is_refused(tmp_path):
    with tarfile.open(tmp_path / "a.tar.gz", "w:gz", format=tarfile.GNU_FORMAT) as archive:
        archive.add(
            write_file(tmp_path / "a.csv", "event_type,user_id,item_id\nlike,ana,tent\n"), "exported-events-2024.csv"
        )
    with pytest.raises(InvalidInputError, match="unsupported binary format"):
        read_events(tmp_path / "a.tar.gz", skip_invalid_rows=True)


def test_second_header_is_found_in_another_spelling(tmp_path):
    with pytest.raises(InvalidInputError, match="line 3: a second header"):
        read_events(write_file(tmp_path / "a.csv", "user_id,item_id\nana,tent\nITEM_ID,USER_ID\ntent,ana\n"))
    with pytest.warns(UserWarning, match="skipped 1 lines"):
        path = write_file(tmp_path / "a.csv", "userId,itemId\nana,tent\nUser ID,Item ID\nana,tent\n")
        assert read_events(path) == [EVENT] * 2

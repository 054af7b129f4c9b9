"""Column names, nested values, directories, archives and workbooks."""

import gzip
import json
import zipfile
from datetime import UTC, datetime
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coengage import InvalidInputError
from coengage.events.tables import ReadReport
from tests.support.event_files import read_pairs, read_rows, write_file

PAIR = {"user_id": "11", "item_id": "501"}
EVENT = PAIR | {"event_type": "click", "timestamp": 1_710_496_800_000}
TIME = datetime(2024, 3, 15, 10)
CSV = "user_id,item_id\n11,501\n"


@pytest.fixture(params=["dicts", "json", "arrow", "parquet", "pandas"])
def convert_records(request, tmp_path):
    def write_parquet(records):
        pq.write_table(pa.Table.from_pylist(records), tmp_path / "events")
        return tmp_path / "events"

    return {
        "dicts": list,
        "json": lambda records: write_file(tmp_path / "events", json.dumps(records, default=float)),
        "arrow": pa.Table.from_pylist,
        "parquet": write_parquet,
        "pandas": lambda records: pa.Table.from_pylist(records).to_pandas(),
    }[request.param]


@pytest.mark.parametrize("name", ["event_time", "created_at", "ts", "InvoiceDate", "unixReviewTime", "timestamp_ms"])
def test_only_timestamp_candidate_is_used_and_reported(convert_records, name):
    records = [PAIR | {name: 1_710_496_800, "watch_time": 5, "release_date": "1999-01-01"}]
    assert read_rows(convert_records(records), report := ReadReport()) == [EVENT]
    assert report.columns == [{"user_id": "user_id", "item_id": "item_id", "timestamp": name}]


def test_several_candidates_need_an_option(convert_records):
    events = convert_records([PAIR | {"event_time": 1_710_496_800, "created_at": 5}])
    with pytest.raises(InvalidInputError, match=r"event_time.*created_at.*--timestamp-column"):
        read_rows(events)
    assert read_rows(events, timestamp_column="event_time") == [EVENT]
    assert read_rows(events, timestamp_column="-") == [EVENT | {"timestamp": 0}]


def test_unusual_time_column_gives_a_warning():
    with pytest.warns(UserWarning, match="checkout_time"):
        assert read_rows([PAIR | {"checkout_time": 5}]) == [EVENT | {"timestamp": 0}]


@pytest.mark.parametrize(
    "options",
    [
        {"timestamp_column": "when"},
        {"event_type_map": {"view": "click"}},
        {"timestamp_format": "s"},
        {"separator": ";"},
    ],
)
def test_option_that_matches_nothing_is_an_error(convert_records, options):
    with pytest.raises(InvalidInputError, match=next(iter(options))):
        read_rows(convert_records([PAIR]), **options)


def test_unknown_option_lists_the_valid_ones():
    with pytest.raises(TypeError, match=r"weight_column.*user_column"):
        read_rows([PAIR], weight_column="rating")


def test_decimal_ids_are_integers(convert_records):
    records = [{"user_id": Decimal("123.0000000000"), "item_id": Decimal("0E-10")}]
    assert read_pairs(convert_records(records)) == [("123", "0")]
    with pytest.raises(InvalidInputError, match="row 1, field item_id"):
        read_pairs(convert_records([*records, records[0] | {"item_id": Decimal("1.5")}]))


def test_invalid_rows_can_be_skipped(convert_records):
    events = convert_records([PAIR | {"user_id": None}, PAIR, PAIR | {"item_id": "x" * 300}, PAIR | {"item_id": ""}])
    assert read_pairs(events, report=(report := ReadReport()), skip_invalid_rows=True) == [("11", "501")]
    assert report.skipped_counts.total() == 3


def test_malformed_json_lines_can_be_skipped(tmp_path):
    path = write_file(
        tmp_path / "a.jsonl", "\n".join(['{"user_id":', json.dumps(PAIR), json.dumps(PAIR), "[1]", '{"us'])
    )
    assert read_pairs(path, report=(report := ReadReport()), skip_invalid_rows=True) == [("11", "501")] * 2
    assert report.skipped_counts.total() == 3


@pytest.mark.parametrize(
    ("record", "options"),
    [
        ({"user_id": 11, "item_id": [501, 502], "timestamp": [1e12, 2e12]}, {}),
        ({"user_id": 11, "events": [{"aid": 501, "ts": 1e9}, {"aid": 502, "ts": 2e9}]}, {"item_column": "events.aid"}),
        (
            {"user": {"id": 11, "created_at": 9}, "cart": {"content": {"skus": [501, 502]}}, "time": [1e9, 2e9]},
            {"user_column": "user.id", "item_column": "cart.content.skus"},
        ),
    ],
)
def test_nested_values_give_one_event_per_item(convert_records, record, options):
    expected = [EVENT | {"timestamp": 10**12}, EVENT | {"item_id": "502", "timestamp": 2 * 10**12}]
    assert read_rows(convert_records([record]), **options) == expected


def test_pandas_index_supplies_fields(tmp_path):
    frame = pd.DataFrame([PAIR | {"timestamp": TIME}])
    by_time = frame.set_index("timestamp")
    for indexed in (by_time, by_time.rename_axis(None), frame.set_index(["user_id", "item_id"])):
        indexed.to_csv(tmp_path / "a.csv")
        indexed.to_parquet(tmp_path / "a.parquet")
        assert read_rows(indexed) * 2 == read_rows(tmp_path) == [EVENT] * 2


@pytest.mark.parametrize("content", [CSV, json.dumps(PAIR)])
def test_hive_partitions_of_text_supply_fields(tmp_path, content):
    write_file(tmp_path / "event_type=like/ts=2024-03-15 10%3A00/part_0000.gz", gzip.compress(content.encode()))
    assert read_rows(tmp_path) == [EVENT | {"event_type": "like"}]


def test_directory_skips_only_metadata_silently(tmp_path):
    for name in ("a.csv", "000000_0", "_temporary/0/b.csv", "notes.txt"):
        write_file(tmp_path / name, CSV)
    with pytest.warns(UserWarning, match=r"skipped the files \['notes.txt'\]"):
        assert len(read_rows(tmp_path)) == 2
    assert len(read_rows(tmp_path / "**/*.csv")) == 1


def test_int96_and_compressed_parquet(tmp_path):
    times = [datetime(year, 1, 2, tzinfo=UTC) for year in (1, 1601, 9999)]
    table = pa.Table.from_pylist([PAIR | {"timestamp": time} for time in times])
    pq.write_table(table, path := tmp_path / "a.parquet.gz", compression="gzip", use_deprecated_int96_timestamps=True)
    write_file(tmp_path / "b.parquet.gz", gzip.compress(path.read_bytes()))
    assert [row["timestamp"] for row in read_rows(tmp_path)] == [time.timestamp() * 1000 for time in times] * 2


def test_zip_archive_of_one_table(tmp_path):
    with zipfile.ZipFile(path := tmp_path / "a.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        for name in ("data/", "data/README.txt", "data/events.csv", "__MACOSX/data/._events.csv"):
            archive.writestr(name, CSV)
    assert read_pairs(path) == [("11", "501")]
    with zipfile.ZipFile(path, "a") as archive:
        archive.writestr("tags.csv", "user_id,item_id\n1,2\n")
    with pytest.raises(InvalidInputError, match=r"--table.*tags\.csv"):
        read_pairs(path)
    assert read_pairs(path, table="tags.csv") == [("1", "2")]


def write_workbook(path, **sheets):
    with pd.ExcelWriter(path) as writer:
        for name, records in sheets.items():
            pd.DataFrame(records).to_excel(writer, sheet_name=name, startrow=2, startcol=1, index=False)
    return path


def test_workbook_gives_the_sheet_with_events(tmp_path):
    path, record = tmp_path / "a.xlsx", {"User ID": 11, "Item ID": 501.0, "Date": TIME}
    assert read_rows(write_workbook(path, Notes=[{"note": "x"}], March=[record])) == [EVENT]
    with pytest.raises(InvalidInputError, match=r"--table.*April"):
        read_rows(write_workbook(path, March=[record], April=[record | {"User ID": "007"}]))
    assert read_rows(path, table="April") == [EVENT | {"user_id": "007"}]
    for value, cause in ((2.0**60, "rounded"), ("NULL", "required")):
        with pytest.raises(InvalidInputError, match=f"line 5, field item_id: .*{cause}"):
            read_rows(write_workbook(path, March=[record, record | {"Item ID": value}]))


def test_merged_cells_apply_to_each_of_their_rows(tmp_path):
    events = [EVENT | {"item_id": item_id, "event_type": "like"} for item_id in ("501", "502")]
    pd.DataFrame(events).set_index(["event_type", "timestamp", "item_id"]).to_excel(tmp_path / "a.xlsx")
    assert read_rows(tmp_path / "a.xlsx") == events

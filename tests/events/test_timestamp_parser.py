import json
from datetime import UTC, datetime, timedelta, timezone

import pyarrow as pa
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.errors import InvalidEventError
from coengage.events.decoding import ARROW_MEDIA_TYPE, JSON_MEDIA_TYPE, decode_events
from coengage.events.messages import decode_messages
from coengage.events.read_options import ReadOptions
from coengage.events.tables import read_event_table
from coengage.events.timestamp_parser import TimestampParser

EXPECTED = 1_710_534_030_000  # 2024-03-15T20:20:30Z
SPELLINGS = [
    "1710534030",
    "1710534030.0",
    "1710534030,0",
    "1710534030000",
    "1710534030000000",
    "1710534030000000000",
    "2024-03-15T20:20:30Z",
    "2024-03-15 20:20:30",
    "2024-03-15t20:20:30.000000999z",
    "2024-03-15 20:20:30 UTC",
    "2024-03-15 16:20:30-04",
    "2024-03-16 01:50:30 +0530",
    "2024/03/15 20:20:30",
    "15.03.2024 20:20:30,000",
    "3/15/2024 8:20:30 PM",
    "15-MAR-2024 20:20:30",
    "March 15, 2024, 8:20:30 pm",
    "Fri, 15 Mar 2024 20:20:30 GMT",
    "1.71053403E9",
    "20240315202030",
    "20240315202030000",
    "2024-03-15 20:20:30.000000001 +0000 UTC",
    "2024-03-15 21:20:30 +0100 CET m=+0.000012",
    "2024-03-15 23:20:30 +0300 +03",
    "2024-03-15T21:20:30+01:00[Europe/Paris]",
    "2024-03-15T20:20:30Z[UTC]",
    "Fri Mar 15 2024 21:20:30 GMT+0100 (Central European Standard Time)",
    "Fri Mar 15 20:20:30 UTC 2024",
    "Fri Mar 15 20:20:30 +0000 2024",
    "15/Mar/2024:20:20:30 +0000",
    "3/15/2024, 8:20:30\u202fPM",
]


def parse_values(values, timestamp_format=None):
    return TimestampParser(timestamp_format, checks_units=True).parse(pa.array(values)).to_pylist()


@pytest.mark.parametrize("value", [*SPELLINGS, "15/03/2024 20:20:30", 20240315202030, 1710534030, 1710534030000999999])
def test_spellings_give_the_same_time(value):
    assert parse_values([None, value]) == [None, EXPECTED]


def test_spellings_can_be_mixed():
    assert parse_values(SPELLINGS) == [EXPECTED] * len(SPELLINGS)


def test_small_numbers_are_milliseconds():
    assert parse_values([-5, 0, 1, 45366]) == [-5, 0, 1, 45366]


@pytest.mark.parametrize(
    ("value", "timestamp_format", "expected"),
    [
        ("01/02/2024", "%d/%m/%Y", datetime(2024, 2, 1, tzinfo=UTC)),
        ("01/02/2024", "%m/%d/%Y", datetime(2024, 1, 2, tzinfo=UTC)),
        ("15/03/24 01:00 +0100", "%d/%m/%y %H:%M %z", datetime(2024, 3, 15, tzinfo=UTC)),
        ("45366.5", "excel", datetime(2024, 3, 15, 12, tzinfo=UTC)),
        ("2098031520", "%Y%m%d%H", datetime(2098, 3, 15, 20, tzinfo=UTC)),
        ("36000", "s", datetime(1970, 1, 1, 10, tzinfo=UTC)),
    ],
)
def test_ambiguous_value_needs_a_format(value, timestamp_format, expected):
    with pytest.raises(InvalidEventError, match="--timestamp-format"):
        parse_values([value])
    assert parse_values([value], timestamp_format) == [expected.timestamp() * 1000]


def test_first_chunk_decides_the_order_of_day_and_month():
    parser = TimestampParser(None)
    first_of_february = parser.parse(pa.array(["01/02/2024", "13/02/2024"]))[0].as_py()
    assert parser.parse(pa.array(["01/02/2024"])).to_pylist() == [first_of_february] == parse_values(["2024-02-01"])
    with pytest.raises(InvalidEventError, match="02/13/2024"):
        parser.parse(pa.array(["02/13/2024"]))


@pytest.mark.parametrize(
    "value", ["2024-02-30", "2024-03-15 25:00", "2024-03-15 10:00 PST", "1.71E+12", "1e999", "9" * 30]
)
def test_invalid_value_names_its_row(value):
    with pytest.raises(InvalidEventError, match="row 1, field timestamp"):
        parse_values(["2024-03-15", value])


@given(
    time=st.datetimes(datetime(1900, 1, 1), datetime(2200, 1, 1)),
    offset_minutes=st.integers(-720, 840),
    text_format=st.sampled_from(["%Y-%m-%dT%H:%M:%S.%f%z", "%d.%m.%Y %H:%M:%S,%f %z", "%B %d, %Y %I:%M:%S.%f %p %z"]),
)
def test_agrees_with_datetime(time, offset_minutes, text_format):
    time = time.replace(tzinfo=timezone(timedelta(minutes=offset_minutes)))
    expected = (time - datetime(1970, 1, 1, tzinfo=UTC)) // timedelta(milliseconds=1)
    assert parse_values([time.strftime(text_format)]) == [expected]
    assert parse_values([time.strftime(text_format)], text_format) == [expected]


@given(st.integers(10**12, 2 * 10**12))
def test_nanoseconds_are_rounded_down_in_every_column(milliseconds):
    for nanoseconds in (milliseconds * 10**6, milliseconds * 10**6 + 999_999):
        for column in (pa.array([nanoseconds], pa.uint64()), pa.array([str(nanoseconds), "2024-03-15"])):
            assert TimestampParser().parse(column)[0].as_py() == milliseconds


def test_hour_after_noon_keeps_its_value_beside_pm_and_is_invalid_beside_am():
    assert parse_values(["3/15/2024 20:20:30 PM"]) == [EXPECTED]
    with pytest.raises(InvalidEventError):
        parse_values(["3/15/2024 13:00 AM"])


@pytest.mark.parametrize("convert", [int, float, str])
@pytest.mark.parametrize(
    "values", [[99_999_999, 100_000_001], [1710534030, 17104968000], [EXPECTED, 171053403], [EXPECTED, 253402300799000]]
)
def test_number_that_contradicts_the_unit_of_its_column_is_refused(values, convert):
    values, parser = list(map(convert, values)), TimestampParser(checks_units=True)
    with pytest.raises(InvalidEventError, match=r"row 1.* unit.*--timestamp-format"):
        parse_values(values)
    with pytest.raises(InvalidEventError, match=" unit"):
        for value in reversed(values):
            parser.parse(pa.array([value]))
    assert parse_values(values, "ms") == [int(value) for value in values]


def test_column_may_have_old_times_in_one_unit_or_recent_times_in_several():
    assert parse_values([0, 789_652_009, 1710534030]) == [0, 789_652_009_000, EXPECTED]
    assert parse_values([-1, 5, 789_652_009_000, EXPECTED]) == [-1, 5, 789_652_009_000, EXPECTED]
    assert parse_values([-1, 1710534030, EXPECTED]) == [-1, EXPECTED, EXPECTED]


def test_only_history_is_refused_for_its_units():
    numbers = [EXPECTED, 17104968000, 171053403, 5, 253402300799000]
    expected = [EXPECTED, 17104968000000, 171053403000, 5, 253402300799]
    records = [{"user_id": "a", "item_id": "b", "timestamp": number} for number in numbers]
    table, stream = pa.Table.from_pylist(records), pa.BufferOutputStream()
    with pa.ipc.new_stream(stream, table.schema) as writer:
        writer.write_table(table)
    messages = [json.dumps(record).encode() for record in records]
    for events in (
        decode_events(json.dumps(records).encode(), JSON_MEDIA_TYPE, ["click"], EXPECTED),
        decode_events(stream.getvalue().to_pybytes(), ARROW_MEDIA_TYPE, ["click"], EXPECTED),
        decode_messages(messages, [EXPECTED] * len(messages), ReadOptions(), ["click"])[0],
        read_event_table(records, default_timestamp=EXPECTED),
    ):
        assert events["timestamp"].cast(pa.int64()).to_pylist() == expected
    with pytest.raises(InvalidEventError, match="in no unit"):
        read_event_table(records)

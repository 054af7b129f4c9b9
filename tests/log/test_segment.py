from unittest.mock import patch

import msgspec
import pyarrow as pa
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.events.validation import normalize_events
from coengage.log.format.records import RecordType, add_slots
from coengage.log.format.segment import Segment, decode_blocks, describe_blocks, encode_merged_segment
from coengage.log.write import committer
from coengage.log.write.committer import concatenate_segments, encode_segment

IDS = st.text(min_size=1, max_size=64) | st.just("x" * 256)
EVENTS = st.fixed_dictionaries(
    {"user_id": IDS, "item_id": IDS, "event_type": st.sampled_from("abc"), "timestamp": st.integers(-(10**13), 10**14)}
)


def decode_files(files, slots):
    blocks = [(block, content) for segment, content in files for block in segment.find_blocks(slots)]
    contents = [content[block.start : block.end] for block, content in blocks]
    rows = decode_blocks([block for block, _ in blocks], contents, slots)
    rows.validate(full=True)
    return rows


def read_rows(files, slots):
    return decode_files(files, slots).drop_columns(["offset", "acknowledged_at", "backfill", "is_legacy"]).to_pylist()


@pytest.mark.parametrize("block_width", [1, 4, 16, 256])
@given(events=st.lists(EVENTS, min_size=1), first_slot=st.integers(0, 130))
def test_packed_blocks_return_the_rows_of_a_slot_range(block_width, events, first_slot):
    rows, slots = (
        add_slots(normalize_events(pa.Table.from_pylist(events), None, 0).combine_chunks()),
        range(first_slot, 250),
    )
    segment, content, _ = encode_segment(rows, configured_types=["b"], block_width=block_width)
    expected = sorted(rows.to_pylist(), key=lambda row: row["slot"] // block_width)
    assert read_rows([(segment, content)], slots) == [row for row in expected if row["slot"] in slots]


NUMBERED_IDS = st.builds(
    str.__add__, st.sampled_from(["", "item-", "item_", "é"]), st.text("019", min_size=1, max_size=25)
)
COMPACT_EVENTS = st.fixed_dictionaries(
    {
        **dict.fromkeys(["user_id", "item_id"], IDS | NUMBERED_IDS),
        "event_type": st.sampled_from(["type-0", "type-200"]),
        "timestamp": st.integers(0, 10**14),
        "value": st.none() | st.floats(0, 1e30),
    }
)


@pytest.mark.parametrize("block_width", [1, 256])
@given(batches=st.lists(st.lists(COMPACT_EVENTS, min_size=1), min_size=1, max_size=3))
def test_compact_blocks_return_the_rows_of_packed_ones_and_are_read_with_them(block_width, batches):
    def combine_writes(min_compact_rows):
        with patch.multiple(
            committer, _MIN_COMPACT_ROWS=min_compact_rows, _choose_written_width=lambda *_: block_width
        ):
            return concatenate_segments([write.segment for write in writes], [write.content for write in writes])[:2]

    tables = (add_slots(normalize_events(pa.Table.from_pylist(events), None, 0).combine_chunks()) for events in batches)
    types = [f"type-{number}" for number in range(201)]
    writes = [encode_segment(rows, configured_types=types, block_width=256) for rows in tables]
    compact, packed = combine_writes(0), combine_writes(1 << 20)
    assert (compact[0].format_version, compact[0].decoded_size) == (4, packed[0].size)
    assert read_rows([compact, packed, compact], range(256)) == 3 * read_rows([packed], range(256))


def test_large_segment_of_numbered_ids_takes_under_half_of_its_packed_size():
    numbers = range(10**7, 10**7 + 20_000)
    events = pa.table({"user_id": list(numbers), "item_id": [f"item-{number}" for number in numbers]})
    write = encode_segment(add_slots(normalize_events(events, None, 10**12).combine_chunks()), block_width=256)
    segment, content, _ = concatenate_segments([write.segment], [write.content])
    assert 2 * segment.size < segment.decoded_size
    assert decode_files([(segment, content)], range(256)).sort_by("user_id")["item_id"] == events["item_id"]


def test_version_1_is_read_together_with_the_current_version():
    columns = [["u"], ["é"], pa.array([1], pa.int32()), [7], pa.array([3], pa.uint8())]
    content = pa.record_batch(columns, list("abcde")).serialize().to_pybytes()
    descriptor = msgspec.msgpack.encode([1, *describe_blocks("log/a", [content])[1:], ["a", "b"], False, True, 1, 9, 0])
    row = {"user_id": "u", "item_id": "é", "event_type": "b", "timestamp": 7, "slot": 3}
    rows = add_slots(normalize_events(pa.Table.from_pylist([row]), None, 0).combine_chunks())
    files = [(msgspec.msgpack.decode(descriptor, type=Segment), content), encode_segment(rows)[:2]]
    assert read_rows(files, range(256)) == [row, *rows.to_pylist()]


@pytest.mark.parametrize("block_width", [16, 256])
@given(batches=st.lists(st.lists(st.none() | st.floats(0, 1e30), min_size=1), min_size=1, max_size=3))
def test_packed_and_merged_blocks_keep_values(block_width, batches):
    packed_files, expected = [], {}
    for number, values in enumerate(batches):
        user_ids = [f"{number}-{row}" for row in range(len(values))]
        events = normalize_events(pa.table({"user_id": user_ids, "item_id": user_ids, "value": values}), None, 0)
        packed_files.append(encode_segment(add_slots(events.combine_chunks()), block_width=block_width)[:2])
        expected |= dict(zip(user_ids, values, strict=True))
    merged = [
        encode_merged_segment("merged/a", RecordType.EVENT, decode_files([file], range(256))) for file in packed_files
    ]
    for files in (packed_files, [(segment, b"".join(blocks)) for segment, blocks in merged]):
        assert {row["item_id"]: row.get("value") for row in read_rows(files, range(256))} == expected


def test_blocks_without_values_have_no_extra_bytes():
    rows = add_slots(normalize_events(pa.table({"user_id": ["u"], "item_id": ["i"]}), None, 0).combine_chunks())
    logged_rows, nulls = decode_files([encode_segment(rows)[:2]], range(256)), pa.nulls(1, pa.float64())
    assert encode_segment(rows.append_column("value", nulls)).content == encode_segment(rows).content
    first, second = (
        encode_merged_segment("merged/a", RecordType.EVENT, table)[1]
        for table in (logged_rows, logged_rows.append_column("value", nulls))
    )
    assert first == second

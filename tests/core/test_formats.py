import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra import numpy as numpy_strategies

from coengage.core.array_file import decode_arrays, encode_arrays, map_arrays
from coengage.core.errors import CorruptFileError
from coengage.core.files import compute_file_checksum, describe_file, write_atomically
from coengage.core.ids import hash_ids
from coengage.core.rows import Rows, compute_offsets
from coengage.core.slots import SLOT_COUNT, get_shard_slots

arrays = numpy_strategies.arrays(
    numpy_strategies.integer_dtypes() | numpy_strategies.floating_dtypes(),
    numpy_strategies.array_shapes(min_dims=0, min_side=0),
)


def compute_reference_hash(data, seed):
    state = ((seed << 32) + len(data) + 1) * 0x9E3779B97F4A7C15 % 2**64
    for start in range(0, len(data), 8):
        state ^= int.from_bytes(data[start : start + 8], "little")
        state = (state ^ state >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        state = (state ^ state >> 27) * 0x94D049BB133111EB % 2**64
        state ^= state >> 31
    return state


@given(st.lists(st.text(min_size=1)), st.integers(0, 1000))
def test_id_hash_matches_reference(ids, seed):
    expected = [compute_reference_hash(node_id.encode(), seed) for node_id in ids]
    assert hash_ids(pa.array(ids, pa.string()), seed).tolist() == expected


@given(st.integers(1, SLOT_COUNT))
def test_shards_partition_the_slots(shard_count):
    actual = [(slot, shard) for shard in range(shard_count) for slot in get_shard_slots(shard, shard_count)]
    assert actual == [(slot, slot * shard_count // SLOT_COUNT) for slot in range(SLOT_COUNT)]


@given(st.dictionaries(st.text(), arrays))
def test_arrays_survive_a_round_trip(expected):
    actual = decode_arrays(b"".join(encode_arrays(expected)))
    assert list(actual) == list(expected)
    for name, array in expected.items():
        np.testing.assert_array_equal(actual[name], array, strict=True)


def test_every_truncation_of_an_array_file_is_detected(tmp_path):
    content = b"".join(encode_arrays({"values": np.arange(4)}))
    for size in range(len(content)):
        (tmp_path / "file").write_bytes(content[:size])
        with pytest.raises(CorruptFileError):
            map_arrays(tmp_path / "file")


@given(st.lists(st.binary(), min_size=2), st.data())
def test_take_returns_rows_of_a_sliced_array(values, data):
    indexes = data.draw(st.lists(st.integers(0, len(values) - 2)))
    rows = Rows.from_arrow(pa.array(values)[1:]).take(indexes)
    assert [bytes(rows.get_row(row)) for row in range(rows.row_count)] == [values[1 + index] for index in indexes]


def test_offsets_exceed_32_bits():
    assert compute_offsets(np.array([2**31, 2**31, 10], np.uint32)).tolist() == [0, 2**31, 2**32, 2**32 + 10]


def test_failed_write_keeps_the_previous_file(tmp_path):
    def generate_chunks():
        yield b"new"
        raise OSError("disk full")

    path = tmp_path / "directory" / "file"
    write_atomically(path, [b"o", b"ld"])
    with pytest.raises(OSError, match="disk full"):
        write_atomically(path, generate_chunks())
    assert list(path.parent.iterdir()) == [path]
    assert compute_file_checksum(path) == describe_file("file", [b"old"]).checksum

import numpy as np
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from coengage.core.intrinsics import compile_entry
from coengage.core.vectors import compress_lanes, load_packed, load_vector, sort_lanes, store_packed, store_vector

PACKED = np.dtype([("word", "<i4"), ("byte", "u1")])


@compile_entry
def sort_in_place(address):
    store_vector(address, sort_lanes(load_vector(address)))


@compile_entry
def filter_in_place(address, minimum):
    words, fifth_bytes = load_packed(address)
    mask = (words >= minimum) & (fifth_bytes != 0)
    store_packed(address, compress_lanes(words, mask), compress_lanes(fifth_bytes, mask))


@given(values=arrays(np.int32, 16, fill=st.nothing()))
def test_lanes_are_sorted_in_descending_order(values):
    expected = sorted(values.tolist(), reverse=True)
    sort_in_place(values.ctypes.data)
    assert values.tolist() == expected


@given(records=arrays(PACKED, 16, fill=st.nothing()), minimum=st.integers(-(2**31), 2**31 - 1))
def test_packed_records_are_filtered_in_order(records, minimum):
    expected = [(word, byte) for word, byte in records.tolist() if word >= minimum and byte]
    filter_in_place(records.ctypes.data, minimum)
    assert records.tolist()[: len(expected)] == expected

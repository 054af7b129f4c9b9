import os
import subprocess
import sys

import numpy as np
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from coengage.jit.intrinsics import compile_entry
from coengage.jit.lane_compression import store_lanes, store_packed
from coengage.jit.vectors import load_packed, load_vector, sort_lanes, store_vector

PACKED = np.dtype([("word", "<i4"), ("byte", "u1")])


@compile_entry
def sort_in_place(address):
    store_vector(address, sort_lanes(load_vector(address)))


@compile_entry
def filter_in_place(address, minimum):
    words, fifth_bytes = load_packed(address)
    mask = (words >= minimum) & (fifth_bytes != 0)
    store_packed(address, words, fifth_bytes, mask)


@compile_entry
def compress_in_place(address, mask):
    store_lanes(address, load_vector(address), mask)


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


def test_every_mask_selects_its_lanes_in_order():
    values = np.tile(np.arange(16, dtype=np.int32), (1 << 16, 1))
    for mask, row in enumerate(values):
        compress_in_place(row.ctypes.data, mask)
        assert row[: mask.bit_count()].tolist() == [lane for lane in range(16) if mask >> lane & 1]


def test_compression_works_without_avx512():
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", __file__, "-k", "in_order"]
    assert subprocess.run(command, env=os.environ | {"NUMBA_CPU_NAME": "generic"}).returncode == 0

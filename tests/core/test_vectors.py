import os
import subprocess
import sys

import numpy as np
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from coengage.jit.intrinsics import compile_entry
from coengage.jit.lane_compression import store_lanes
from coengage.jit.types import Array, Int32
from coengage.jit.vectors import load_vector, sort_lanes, store_vector


@compile_entry
def sort_in_place(values):
    store_vector(values, 0, sort_lanes(load_vector(values, 0)))


@compile_entry
def compress_in_place(values, mask):
    store_lanes(values, 0, load_vector(values, 0), mask)


@given(values=arrays(np.int32, 16, fill=st.nothing()))
def test_lanes_are_sorted_in_descending_order(values):
    expected = sorted(values.tolist(), reverse=True)
    sort_in_place(Array(Int32, values))
    assert values.tolist() == expected


def test_every_mask_selects_its_lanes_in_order():
    values = np.tile(np.arange(16, dtype=np.int32), (1 << 16, 1))
    for mask, row in enumerate(values):
        compress_in_place(Array(Int32, row), mask)
        assert row[: mask.bit_count()].tolist() == [lane for lane in range(16) if mask >> lane & 1]


def test_compression_works_without_avx512():
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", __file__, "-k", "in_order"]
    assert subprocess.run(command, env=os.environ | {"NUMBA_CPU_NAME": "generic"}).returncode == 0

import os
import subprocess
import sys

import numpy as np
import pytest
from numba import TypingError

from coengage.jit.arrays import as_uint16, copy_elements, define_view, fill_array, order_memory, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Float32, Int32, Struct, UInt8, UInt32, get_dtype


class Sample(Struct):
    is_valid: bool
    key: UInt32
    change: Int32
    weight: Float32


class Totals(Struct):
    key_sum: int
    weight_sum: float


class Series(Struct):
    samples: Array[Sample]
    remaining: Array[Sample]
    totals: Totals


view_sample = define_view(Sample)


@compile_helper
def add_sample(totals: Totals, sample: Sample, factor: int) -> None:
    if sample.is_valid:
        totals.key_sum += factor * (sample.key + sample.change)
        totals.weight_sum += sample.weight


@compile_entry
def add_samples(series: Series, start: int, end: int) -> int:
    series.remaining = series.samples[start:end]
    for index in range(len(series.remaining)):
        add_sample(series.totals, series.remaining[index], 1)
    add_sample(series.totals, series.samples[0], 0)
    series.samples[0] = series.samples[1:][1]
    return len(series.remaining)


@compile_entry
def swap_arguments(series: Series) -> None:
    add_sample(series.samples[0], series.totals, 1)


@compile_entry
def rewrite_bytes(data: Bytes, source: Bytes, offset: int) -> None:
    prefetch_element(data, 1 << 20)
    fill_array(data[:2], 7)
    copy_elements(data[2:], source, len(source))
    order_memory()
    as_uint16(data[5:])[0] = 0x0102
    view_sample(data, offset).key = 0x03040506


def create_series():
    samples = [(True, 1, 0, 8), (True, 2**32 - 1, -5, 0.5), (False, 9, 9, 9), (True, 10, 1, 0.25)]
    return Series(samples=Array(Sample, np.array(samples, get_dtype(Sample))), totals=Totals(key_sum=100))


def test_kernel_and_python_share_fields_and_elements():
    series = create_series()
    assert add_samples(series, 1, 9) == 3
    assert (series.totals.key_sum, series.totals.weight_sum) == (100 + 2**32 - 6 + 11, 8.75)
    assert series.samples.values[0].tolist() == (False, 9, 9, 9)
    assert len(add_sample.signatures) <= 1  # It is not compiled if its caller was cached.


def test_casts_and_views_need_no_alignment():
    data = allocate_array(UInt8, 20)
    rewrite_bytes(data, Array(UInt8, b"abc"), 7)
    assert data.values.tobytes() == b"\7\7abc\2\1\0\6\5\4\3".ljust(20, b"\0")


def test_argument_of_another_type_is_refused():
    with pytest.raises(TypingError, match=r"must be \S+Totals, got \S+Sample"):
        swap_arguments(create_series())
    with pytest.raises(TypingError, match=r"must be \S+Series, got \S+Totals"):
        add_samples(Totals(), 0, 0)
    with pytest.raises(TypeError, match=r"Series\.samples must be"):
        Series(samples=allocate_array(UInt8, 1))
    with pytest.raises(TypeError, match="must have dtype=uint32"):
        Array(UInt32, np.zeros(1, np.int32))


@pytest.mark.parametrize("offset", [8, -1])
def test_bounds_check_covers_views(offset):
    code = f"from {__name__} import *; rewrite_bytes(allocate_array(UInt8, 20), Array(UInt8, b''), {offset})"
    environment = os.environ | {"NUMBA_BOUNDSCHECK": "1"}
    assert b"IndexError" in subprocess.run([sys.executable, "-c", code], env=environment, capture_output=True).stderr


def test_assignment_never_exposes_a_zeroed_field():
    class ObservedValue:
        def __index__(self):  # Runs during the assignment, like a reader in another process.
            observed_values.append(totals.key_sum)
            return 8

    totals, observed_values = Totals(key_sum=7, weight_sum=1.5), []
    totals.key_sum = ObservedValue()
    assert set(observed_values) == {7}
    assert (totals.key_sum, totals.weight_sum) == (8, 1.5)

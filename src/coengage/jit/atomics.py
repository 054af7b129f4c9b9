"""The atomic operation with which the kernels of two threads transfer the ownership of an object."""

from typing import Any

from numba import types

from coengage.jit.intrinsics import define_intrinsic


def _emit_compare_and_swap(builder: Any, address: Any, expected: Any, value: Any) -> Any:
    pointer = builder.inttoptr(address, value.type.as_pointer())
    return builder.extract_value(builder.cmpxchg(pointer, expected, value, "seq_cst"), 0)


# (address, expected, value) -> the previous int64 at `address`. It stores `value` only if that equals `expected`.
compare_and_swap = define_intrinsic(types.int64(types.int64, types.int64, types.int64), _emit_compare_and_swap)

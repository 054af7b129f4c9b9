"""Loads of an array's elements by a vector of indexes."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from coengage.jit.arrays import define_array_access
from coengage.jit.vectors import LANE_COUNT, VECTOR, emit_broadcast, expand_mask

_INT32, _INT64 = ir.IntType(32), ir.IntType(64)
_ADDRESSES = ir.VectorType(_INT64, LANE_COUNT)


def _emit_gather(builder: Any, pointer: Any, indexes: Any, mask: Any) -> Any:
    offsets = builder.mul(builder.zext(indexes, _ADDRESSES), _ADDRESSES([4] * LANE_COUNT))
    addresses = builder.add(emit_broadcast(builder, builder.ptrtoint(pointer, _INT64)), offsets)
    pointers = builder.inttoptr(addresses, ir.VectorType(_INT32.as_pointer(), LANE_COUNT))
    arguments = [pointers, _INT32(4), expand_mask(builder, mask), indexes.type(None)]
    function_type = ir.FunctionType(indexes.type, [argument.type for argument in arguments])
    name = f"llvm.masked.gather.v{LANE_COUNT}i32.v{LANE_COUNT}p0"
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)


# gather_lanes(array, start, indexes, mask) loads the 32-bit elements at `start` plus the unsigned indexes of `mask`.
# The other lanes are 0. NUMBA_BOUNDSCHECK doesn't cover the indexes.
gather_lanes = define_array_access(VECTOR, 0, _emit_gather, VECTOR, types.int64)

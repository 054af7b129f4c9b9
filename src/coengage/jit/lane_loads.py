"""Loads of a vector's selected lanes from an address. The memory of the other lanes need not be readable."""

from functools import partial
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from coengage.jit.intrinsics import define_intrinsic
from coengage.jit.vectors import LANE_COUNT, VECTOR, expand_mask

_INT32 = ir.IntType(32)


def _emit_load(bit_count: int, builder: Any, address: Any, mask: Any) -> Any:
    vector_type = ir.VectorType(ir.IntType(bit_count), LANE_COUNT)
    pointer = builder.inttoptr(address, vector_type.as_pointer())
    arguments = [pointer, _INT32(1), expand_mask(builder, mask), vector_type(None)]
    function_type = ir.FunctionType(vector_type, [argument.type for argument in arguments])
    name = f"llvm.masked.load.v{LANE_COUNT}i{bit_count}.p0"
    vector = builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)
    return builder.zext(vector, ir.VectorType(_INT32, LANE_COUNT))


# Both take an address and a bit mask. The other lanes are 0.
load_byte_lanes = define_intrinsic(VECTOR(types.int64, types.int64), partial(_emit_load, 8))
load_word_lanes = define_intrinsic(VECTOR(types.int64, types.int64), partial(_emit_load, 32))

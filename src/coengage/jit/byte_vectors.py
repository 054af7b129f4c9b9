"""A vector of 16 bytes for kernels. Loads and stores take an Array and an index, and need no alignment."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import models, register_model

from coengage.jit.arrays import define_array_access
from coengage.jit.intrinsics import define_intrinsic
from coengage.jit.vectors import emit_load, emit_shuffle, emit_store, has_cpu_feature

BYTE_COUNT = 16
ZERO_SELECTOR = 0x80

_BYTE = ir.IntType(8)
_BYTES, _HALF = ir.VectorType(_BYTE, BYTE_COUNT), ir.VectorType(_BYTE, BYTE_COUNT // 2)
_ByteVectorType = type("_ByteVectorType", (types.Type,), {"__module__": __name__})
_VECTOR = _ByteVectorType("uint8x16")
register_model(_ByteVectorType)(lambda manager, vector_type: models.PrimitiveModel(manager, vector_type, _BYTES))


def _emit_load_nibbles(builder: Any, pointer: Any) -> Any:
    packed = emit_load(builder, pointer, _HALF)
    low, high = builder.and_(packed, _HALF([15] * _HALF.count)), builder.lshr(packed, _HALF([4] * _HALF.count))
    return emit_shuffle(builder, low, (lane // 2 + lane % 2 * _HALF.count for lane in range(BYTE_COUNT)), high)


def _emit_select(builder: Any, table: Any, selectors: Any) -> Any:
    if has_cpu_feature("ssse3"):
        function_type = ir.FunctionType(_BYTES, [_BYTES, _BYTES])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.x86.ssse3.pshuf.b.128")
        return builder.call(function, [table, selectors])
    result, indexes = _BYTES(None), builder.and_(selectors, _BYTES([BYTE_COUNT - 1] * BYTE_COUNT))
    for lane in map(ir.IntType(32), range(BYTE_COUNT)):
        byte = builder.extract_element(table, builder.extract_element(indexes, lane))
        result = builder.insert_element(result, byte, lane)
    return builder.select(builder.icmp_signed("<", selectors, _BYTES(None)), _BYTES(None), result)


def _emit_differences(builder: Any, left: Any, right: Any) -> Any:
    return builder.zext(builder.bitcast(builder.icmp_signed("!=", left, right), ir.IntType(BYTE_COUNT)), ir.IntType(64))


load_bytes = define_array_access(_VECTOR, BYTE_COUNT, lambda builder, pointer: emit_load(builder, pointer, _BYTES))
store_bytes = define_array_access(types.void, BYTE_COUNT, emit_store, _VECTOR)
# The low and then the high 4 bits of each of 8 bytes.
load_nibbles = define_array_access(_VECTOR, BYTE_COUNT // 2, _emit_load_nibbles)
# select_bytes(table, selectors) has the byte of `table` at each selector, and 0 for ZERO_SELECTOR.
select_bytes = define_intrinsic(_VECTOR(_VECTOR, _VECTOR), _emit_select)
merge_bytes = define_intrinsic(_VECTOR(_VECTOR, _VECTOR), ir.IRBuilder.or_)
# Both return a bit per byte.
find_different_bytes = define_intrinsic(types.int64(_VECTOR, _VECTOR), _emit_differences)
find_nonzero_bytes = define_intrinsic(
    types.int64(_VECTOR), lambda builder, vector: _emit_differences(builder, vector, _BYTES(None))
)

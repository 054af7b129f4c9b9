"""Stores of a vector's selected lanes. See journal/decisions/requests/request-kernel.md."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from coengage.jit.arrays import define_array_access
from coengage.jit.vectors import (
    LANE_COUNT,
    VECTOR,
    VECTOR_SIZE,
    emit_load,
    emit_shuffle,
    emit_store,
    expand_mask,
    has_cpu_feature,
)

_BYTE, _INT32, _INT64 = ir.IntType(8), ir.IntType(32), ir.IntType(64)
_HALF_COUNT = LANE_COUNT // 2
# For each mask of half a vector, its lanes with the selected ones first.
_ORDERS = bytearray(lane for mask in range(256) for lane in sorted(range(8), key=lambda lane: ~mask >> lane & 1))


def emit_call(builder: Any, name: str, arguments: list[Any]) -> Any:
    function_type = ir.FunctionType(arguments[0].type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)


def _permute_half(builder: Any, vector: Any, mask: Any, start: int) -> Any:
    constant = ir.ArrayType(_BYTE, len(_ORDERS))(_ORDERS)
    table = builder.module.globals.get("lane_orders") or cgutils.global_constant(builder, "lane_orders", constant)
    half_mask = builder.and_(builder.lshr(mask, _INT64(start)), _INT64(255))
    address = builder.gep(table, [_INT64(0), builder.mul(half_mask, _INT64(_HALF_COUNT))])
    source = half = emit_shuffle(builder, vector, range(start, start + _HALF_COUNT))
    order = builder.zext(emit_load(builder, address, ir.VectorType(_BYTE, _HALF_COUNT)), half.type)
    if has_cpu_feature("avx2"):  # LLVM doesn't always recognize the loop as this instruction.
        return emit_call(builder, "llvm.x86.avx2.permd", [source, order])
    for lane in map(_INT32, range(_HALF_COUNT)):
        half = builder.insert_element(half, builder.extract_element(source, builder.extract_element(order, lane)), lane)
    return half


def _compress_parts(builder: Any, vector: Any, mask: Any) -> list[Any]:
    """Return `vector` or its halves, each with the lanes of `mask` moved to its front.

    LLVM's compression is one instruction with AVX-512, but otherwise moves one lane at a time.
    """
    if not has_cpu_feature("avx512f"):
        return [_permute_half(builder, vector, mask, start) for start in (0, _HALF_COUNT)]
    name = f"llvm.experimental.vector.compress.v{LANE_COUNT}i32"
    return [emit_call(builder, name, [vector, expand_mask(builder, mask), vector])]


def _emit_store_lanes(builder: Any, pointer: Any, vector: Any, mask: Any) -> None:
    first_half_size = builder.mul(builder.ctpop(builder.and_(mask, _INT64(255))), _INT64(4))
    targets = pointer, builder.gep(pointer, [first_half_size])
    for target, part in zip(targets, _compress_parts(builder, vector, mask), strict=False):
        emit_store(builder, target, part)


# store_lanes(array, index, vector, mask) stores the lanes of `mask` consecutively, and may overwrite all 16 elements.
store_lanes = define_array_access(types.void, VECTOR_SIZE, _emit_store_lanes, VECTOR, types.int64)

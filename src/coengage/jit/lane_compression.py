"""Stores of a vector's selected lanes. See journal/request-kernel.md."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from coengage.jit.intrinsics import define_intrinsic
from coengage.jit.vectors import LANE_COUNT, VECTOR, emit_load, emit_shuffle, emit_store, expand_mask, has_cpu_feature

_BYTE, _INT32, _INT64 = ir.IntType(8), ir.IntType(32), ir.IntType(64)
_HALF_COUNT = LANE_COUNT // 2
# For each mask of half a vector, its lanes with the selected ones first.
_ORDERS = bytearray(lane for mask in range(256) for lane in sorted(range(8), key=lambda lane: ~mask >> lane & 1))


def _emit_call(builder: Any, name: str, arguments: list[Any]) -> Any:
    function_type = ir.FunctionType(arguments[0].type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)


def _permute_half(builder: Any, vector: Any, mask: Any, start: int) -> Any:
    constant = ir.ArrayType(_BYTE, len(_ORDERS))(_ORDERS)
    table = builder.module.globals.get("lane_orders") or cgutils.global_constant(builder, "lane_orders", constant)
    half_mask = builder.and_(builder.lshr(mask, _INT64(start)), _INT64(255))
    address = builder.add(builder.ptrtoint(table, _INT64), builder.mul(half_mask, _INT64(_HALF_COUNT)))
    source = half = emit_shuffle(builder, vector, range(start, start + _HALF_COUNT))
    order = builder.zext(emit_load(builder, address, ir.VectorType(_BYTE, _HALF_COUNT)), half.type)
    if has_cpu_feature("avx2"):  # LLVM doesn't always recognize the loop as this instruction.
        return _emit_call(builder, "llvm.x86.avx2.permd", [source, order])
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
    return [_emit_call(builder, name, [vector, expand_mask(builder, mask), vector])]


def _locate_parts(builder: Any, address: Any, mask: Any, lane_size: int) -> list[Any]:
    first_count = builder.ctpop(builder.and_(mask, _INT64(255)))
    return [address, builder.add(address, builder.mul(first_count, _INT64(lane_size)))]


def _emit_store_lanes(builder: Any, address: Any, vector: Any, mask: Any) -> None:
    parts = _compress_parts(builder, vector, mask)
    for target, part in zip(_locate_parts(builder, address, mask, 4), parts, strict=False):
        emit_store(builder, target, part)


def _emit_store_packed(builder: Any, address: Any, words: Any, fifth_bytes: Any, mask: Any) -> None:
    parts = (_compress_parts(builder, vector, mask) for vector in (words, fifth_bytes))
    for target, *vectors in zip(_locate_parts(builder, address, mask, 5), *parts, strict=False):
        size = 4 * vectors[0].type.count
        indexes = [start + offset for start in range(0, size, 4) for offset in (0, 1, 2, 3, size)]
        first, second = (builder.bitcast(vector, ir.VectorType(_BYTE, size)) for vector in vectors)
        for start in (0, size):
            records = emit_shuffle(builder, first, indexes[start : start + size], second)
            emit_store(builder, builder.add(target, _INT64(start)), records)


# Both store the lanes of a bit mask consecutively, and may overwrite the space of all 16.
store_lanes = define_intrinsic(types.void(types.int64, VECTOR, types.int64), _emit_store_lanes)
# Records of a 32-bit word and a byte.
store_packed = define_intrinsic(types.void(types.int64, VECTOR, VECTOR, types.int64), _emit_store_packed)

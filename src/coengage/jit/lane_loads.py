"""Loads of a vector's selected lanes from an address, and permutations of its lanes."""

from functools import partial
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from coengage.jit.intrinsics import compile_inline, define_intrinsic
from coengage.jit.lane_compression import emit_call
from coengage.jit.lane_gather import gather_lanes
from coengage.jit.vectors import (
    ALL_LANES,
    LANE_COUNT,
    VECTOR,
    emit_shuffle,
    expand_mask,
    fill_lanes,
    has_cpu_feature,
    load_vector,
    replace_lanes,
)

_INT32, _HALVES = ir.IntType(32), (range(8), range(8, LANE_COUNT))
_HAS_PERMUTATIONS = has_cpu_feature("avx512f")


def _emit_load(bit_count: int, builder: Any, address: Any, mask: Any) -> Any:
    vector_type = ir.VectorType(ir.IntType(bit_count), LANE_COUNT)
    pointer = builder.inttoptr(address, vector_type.as_pointer())
    arguments = [pointer, _INT32(1), expand_mask(builder, mask), vector_type(None)]
    function_type = ir.FunctionType(vector_type, [argument.type for argument in arguments])
    name = f"llvm.masked.load.v{LANE_COUNT}i{bit_count}.p0"
    vector = builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)
    return builder.zext(vector, ir.VectorType(_INT32, LANE_COUNT))


def _permute_halves(builder: Any, vector: Any, indexes: Any) -> Any:
    """Return 8 lanes. `indexes` is half of a vector."""
    low, high = (
        emit_call(builder, "llvm.x86.avx2.permd", [emit_shuffle(builder, vector, half), indexes]) for half in _HALVES
    )
    return builder.select(
        builder.icmp_signed("<", builder.shl(indexes, indexes.type([28] * 8)), indexes.type(None)), high, low
    )


def _emit_permutation(builder: Any, vector: Any, indexes: Any) -> Any:
    if _HAS_PERMUTATIONS:
        return emit_call(builder, "llvm.x86.avx512.permvar.si.512", [vector, indexes])
    if has_cpu_feature("avx2"):
        low, high = (_permute_halves(builder, vector, emit_shuffle(builder, indexes, half)) for half in _HALVES)
        return emit_shuffle(builder, low, range(LANE_COUNT), high)
    result, indexes = vector, builder.and_(indexes, indexes.type([LANE_COUNT - 1] * LANE_COUNT))
    for lane in map(_INT32, range(LANE_COUNT)):
        value = builder.extract_element(vector, builder.extract_element(indexes, lane))
        result = builder.insert_element(result, value, lane)
    return result


# permute_lanes(vector, indexes) returns `vector[indexes % LANE_COUNT]`.
permute_lanes = define_intrinsic(VECTOR(VECTOR, VECTOR), _emit_permutation)
# Both take an address and a bit mask. The other lanes are 0, and their memory need not be readable.
load_word_lanes = define_intrinsic(VECTOR(types.int64, types.int64), partial(_emit_load, 32))


@compile_inline
def look_up_lanes(table: Any, indexes: Any) -> Any:
    """Return `table[indexes]`, for a table of a few whole vectors. On many CPUs, a gather takes 50 cycles."""
    if not _HAS_PERMUTATIONS:
        return gather_lanes(table, 0, indexes, ALL_LANES)
    values = fill_lanes(0)
    for start in range(0, len(table), LANE_COUNT):
        values = values + replace_lanes(
            permute_lanes(load_vector(table, start), indexes), indexes & -LANE_COUNT != start, 0
        )
    return values

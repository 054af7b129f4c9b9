"""Memory access to the first four lanes of a vector, which touches no neighboring cache line."""

from llvmlite import ir
from numba import types

from coengage.jit.arrays import define_array_access
from coengage.jit.vectors import LANE_COUNT, VECTOR, VECTOR_SIZE, emit_load, emit_shuffle, emit_store

_QUARTER = ir.VectorType(ir.IntType(32), 4)

# The other lanes are zero.
load_quarter = define_array_access(
    VECTOR,
    VECTOR_SIZE // 4,
    lambda builder, pointer: emit_shuffle(
        builder, emit_load(builder, pointer, _QUARTER), (min(lane, 4) for lane in range(LANE_COUNT))
    ),
)
store_quarter = define_array_access(
    types.void,
    VECTOR_SIZE // 4,
    lambda builder, pointer, vector: emit_store(builder, pointer, emit_shuffle(builder, vector, range(4))),
    VECTOR,
)

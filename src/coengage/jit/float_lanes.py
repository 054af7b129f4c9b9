"""Operations on vectors whose lanes hold the bits of float32 values."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from coengage.jit.intrinsics import compile_inline, define_intrinsic
from coengage.jit.vectors import LANE_COUNT, VECTOR, emit_broadcast, fill_lanes, order_vectors

# The bits of a positive float32, less these, are its binary logarithm in units of 1 / OCTAVE. That logarithm is exact
# for powers of two, and linear between them.
ONE_BITS = 127 << 23
OCTAVE = 1 << 23

_INTEGERS, _FLOATS = (ir.VectorType(lane, LANE_COUNT) for lane in (ir.IntType(32), ir.FloatType()))


def _emit_multiply_add(builder: Any, *vectors: Any) -> Any:
    name, function_type = f"llvm.fmuladd.v{LANE_COUNT}f32", ir.FunctionType(_FLOATS, [_FLOATS] * 3)
    operands = [builder.bitcast(vector, _FLOATS) for vector in vectors]
    result = builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), operands)
    return builder.bitcast(result, _INTEGERS)


# multiply_add(floats, factor, addends) takes a scalar `factor`, and multiply_lanes_add a vector.
multiply_add = define_intrinsic(
    VECTOR(VECTOR, types.float32, VECTOR),
    lambda builder, vector, factor, addends: _emit_multiply_add(
        builder, vector, emit_broadcast(builder, factor), addends
    ),
)
multiply_lanes_add = define_intrinsic(VECTOR(VECTOR, VECTOR, VECTOR), _emit_multiply_add)
divide_lanes = define_intrinsic(
    VECTOR(VECTOR, VECTOR),
    lambda builder, *vectors: builder.bitcast(builder.fdiv(*(builder.bitcast(v, _FLOATS) for v in vectors)), _INTEGERS),
)
fill_floats = define_intrinsic(
    VECTOR(types.float32), lambda builder, value: builder.bitcast(emit_broadcast(builder, value), _INTEGERS)
)
convert_to_floats = define_intrinsic(
    VECTOR(VECTOR), lambda builder, vector: builder.bitcast(builder.sitofp(vector, _FLOATS), _INTEGERS)
)
convert_to_integers = define_intrinsic(
    VECTOR(VECTOR), lambda builder, vector: builder.fptosi(builder.bitcast(vector, _FLOATS), _INTEGERS)
)


@compile_inline
def zero_negative_lanes(vector: Any) -> Any:
    """The lanes may hold integers or floats."""
    return order_vectors(vector, fill_lanes(0))[0]


@compile_inline
def raise_two(logarithms: Any) -> Any:
    """Return `2 ** (logarithms / OCTAVE)` for integer lanes, with a relative error below 0.0002."""
    fractions = logarithms & OCTAVE - 1
    x = convert_to_floats(fractions)
    powers = multiply_add(x, 0.078024 / float(OCTAVE) ** 3, fill_floats(0.226067 / OCTAVE**2))
    powers = multiply_lanes_add(multiply_lanes_add(powers, x, fill_floats(0.695833 / OCTAVE)), x, fill_floats(1.0))
    return powers + logarithms - fractions

"""A vector of 16 int32 lanes for kernels, which LLVM maps to the SIMD instructions of the host.

`+`, `-`, `*`, `&` and `>>` (logical) work by lane, and an integer operand is broadcast. The signed comparisons
`>=`, `<=`, `==` and `!=` return an integer with one bit per lane. Loads and stores take an Array and an index.
"""

import operator
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import lower_builtin, models, register_model, type_callable

from coengage.jit.arrays import define_array_access
from coengage.jit.intrinsics import define_intrinsic

LANE_COUNT = 16
ALL_LANES = (1 << LANE_COUNT) - 1
VECTOR_SIZE = 4 * LANE_COUNT

_INT32, _INT64 = ir.IntType(32), ir.IntType(64)
_LANES, _FLOATS, _MASK = (ir.VectorType(lane, LANE_COUNT) for lane in (_INT32, ir.FloatType(), ir.IntType(1)))
_BYTES = ir.VectorType(ir.IntType(8), VECTOR_SIZE)
_VectorType = type("_VectorType", (types.Type,), {"__module__": __name__})
VECTOR = _VectorType("int32x16")
_pair = types.UniTuple(VECTOR, 2)
register_model(_VectorType)(lambda manager, vector_type: models.PrimitiveModel(manager, vector_type, _LANES))


def has_cpu_feature(name: str) -> bool:
    _, _, features = cpu_target.target_context.codegen().magic_tuple()
    return f"+{name}" in features.split(",")


def emit_shuffle(builder: Any, first: Any, indexes: Iterable[int], second: Any = None) -> Any:
    """Select elements of `first`, followed by those of `second` or by zeros."""
    indexes = list(indexes)
    return builder.shuffle_vector(first, second or first.type(None), ir.VectorType(_INT32, len(indexes))(indexes))


def emit_broadcast(builder: Any, value: Any) -> Any:
    vector = builder.insert_element(ir.VectorType(value.type, LANE_COUNT)(None), value, _INT32(0))
    return emit_shuffle(builder, vector, [0] * LANE_COUNT)


def _emit_comparison(symbol: str, builder: Any, left: Any, right: Any) -> Any:
    return builder.zext(builder.bitcast(builder.icmp_signed(symbol, left, right), ir.IntType(LANE_COUNT)), _INT64)


def _define_operator(function: Any, result_type: Any, generate: Callable[[Any, Any, Any], Any]) -> None:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        operands = [
            value
            if value_type == VECTOR
            else emit_broadcast(builder, context.cast(builder, value, value_type, types.int32))
            for value, value_type in zip(arguments, signature.args, strict=True)
        ]
        return generate(builder, *operands)

    type_callable(function)(lambda _context: lambda left, right: result_type if VECTOR in (left, right) else None)
    for operand_types in ((VECTOR, VECTOR), (VECTOR, types.Integer), (types.Integer, VECTOR)):
        lower_builtin(function, *operand_types)(emit)


for _name, _instruction in {"add": "add", "sub": "sub", "mul": "mul", "and_": "and_", "rshift": "lshr"}.items():
    _define_operator(getattr(operator, _name), VECTOR, getattr(ir.IRBuilder, _instruction))
for _name, _symbol in {"ge": ">=", "le": "<=", "eq": "==", "ne": "!="}.items():
    _define_operator(getattr(operator, _name), types.int64, partial(_emit_comparison, _symbol))


def emit_load(builder: Any, pointer: Any, vector_type: Any = _LANES) -> Any:
    return builder.load(builder.bitcast(pointer, vector_type.as_pointer()), align=1)


def emit_store(builder: Any, pointer: Any, vector: Any) -> None:
    builder.store(vector, builder.bitcast(pointer, vector.type.as_pointer()), align=1)


def _emit_load_halves(builder: Any, pointer: Any) -> Any:
    words = emit_load(builder, pointer, ir.VectorType(_INT32, 2 * LANE_COUNT))
    return cgutils.pack_array(
        builder, [emit_shuffle(builder, words, range(half, 2 * LANE_COUNT, 2)) for half in (0, 1)]
    )


def define_record_store(template: bytes, positions: Sequence[int]) -> Any:
    """Return the intrinsic `store(array, index, first, second)`, which writes a record per lane.

    Byte `n` of a record is `template[n]` plus byte `positions[n]` of the lane's 8 bytes in the two vectors.
    """
    indexes = [
        4 * lane + position % 4 + position // 4 * VECTOR_SIZE for lane in range(LANE_COUNT) for position in positions
    ]

    def emit_records(builder: Any, pointer: Any, first: Any, second: Any) -> None:
        for start in range(0, len(indexes), VECTOR_SIZE):
            part = slice(start, start + VECTOR_SIZE)
            records = emit_shuffle(
                builder, builder.bitcast(first, _BYTES), indexes[part], builder.bitcast(second, _BYTES)
            )
            records = builder.add(records, records.type(list((template * LANE_COUNT)[part])))
            emit_store(builder, builder.gep(pointer, [_INT64(start)]), records)

    return define_array_access(types.void, len(indexes), emit_records, VECTOR, VECTOR)


def expand_mask(builder: Any, mask: Any) -> Any:
    return builder.bitcast(builder.trunc(mask, ir.IntType(LANE_COUNT)), _MASK)


def _emit_scale(builder: Any, vector: Any, factor: Any) -> Any:
    return builder.fptosi(builder.fmul(builder.sitofp(vector, _FLOATS), emit_broadcast(builder, factor)), _LANES)


def _emit_maximum(builder: Any, vector: Any) -> Any:
    name, function_type = f"llvm.vector.reduce.smax.v{LANE_COUNT}i32", ir.FunctionType(_INT32, [_LANES])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.sext(builder.call(function, [vector]), _INT64)


def _emit_order(builder: Any, left: Any, right: Any) -> list[Any]:
    is_greater = builder.icmp_signed(">", left, right)
    return [builder.select(is_greater, left, right), builder.select(is_greater, right, left)]


def _emit_network(distances: tuple[int, ...], builder: Any, vector: Any) -> Any:
    """For each distance, order every lane with lane `lane ^ distance`."""
    for distance in distances:
        partners = [lane ^ distance for lane in range(LANE_COUNT)]
        larger, smaller = _emit_order(builder, vector, emit_shuffle(builder, vector, partners))
        vector = builder.select(_MASK([lane < partner for lane, partner in enumerate(partners)]), larger, smaller)
    return vector


load_vector = define_array_access(VECTOR, VECTOR_SIZE, emit_load)
store_vector = define_array_access(types.void, VECTOR_SIZE, emit_store, VECTOR)
# The low and the high halves of 16 consecutive 64-bit words.
load_halves = define_array_access(_pair, 2 * VECTOR_SIZE, _emit_load_halves)
# The lanes `first`, `first + 1`, and so on.
number_lanes = define_intrinsic(
    VECTOR(types.int32),
    lambda builder, first: builder.add(emit_broadcast(builder, first), _LANES(list(range(LANE_COUNT)))),
)
fill_lanes = define_intrinsic(VECTOR(types.int32), emit_broadcast)
# replace_lanes(vector, mask, value) sets the lanes of a bit mask to `value`.
replace_lanes = define_intrinsic(
    VECTOR(VECTOR, types.int64, types.int32),
    lambda builder, vector, mask, value: builder.select(
        expand_mask(builder, mask), emit_broadcast(builder, value), vector
    ),
)
find_maximum = define_intrinsic(types.int64(VECTOR), _emit_maximum)
scale_lanes = define_intrinsic(VECTOR(VECTOR, types.float32), _emit_scale)
reverse_lanes = define_intrinsic(
    VECTOR(VECTOR), lambda builder, vector: emit_shuffle(builder, vector, reversed(range(LANE_COUNT)))
)
limit_lanes = define_intrinsic(
    VECTOR(VECTOR, types.int32),
    lambda builder, vector, limit: _emit_order(builder, vector, emit_broadcast(builder, limit))[1],
)
# The maximum and the minimum of each lane.
order_vectors = define_intrinsic(
    _pair(VECTOR, VECTOR), lambda builder, left, right: cgutils.pack_array(builder, _emit_order(builder, left, right))
)
# Both sort in descending order.
sort_lanes = define_intrinsic(VECTOR(VECTOR), partial(_emit_network, (1, 3, 1, 7, 2, 1, 15, 4, 2, 1)))
sort_bitonic_lanes = define_intrinsic(VECTOR(VECTOR), partial(_emit_network, (8, 4, 2, 1)))
count_lanes = define_intrinsic(types.int64(types.int64), ir.IRBuilder.ctpop)
find_first_lane = define_intrinsic(types.int64(types.int64), lambda builder, mask: builder.cttz(mask, cgutils.true_bit))
find_last_lane = define_intrinsic(
    types.int64(types.int64), lambda builder, mask: builder.sub(_INT64(63), builder.ctlz(mask, cgutils.true_bit))
)

"""Kernel functions on an Array: casts, copies, prefetches and memory ordering."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from coengage.jit.lowering import emit_array, emit_element_pointer
from coengage.jit.types import Array, ArrayType, Bytes, Element, Int32, UInt16, UInt32, get_numba_type, get_size

_INT32, _INT64 = ir.IntType(32), ir.IntType(64)
_BYTES = get_numba_type(Bytes)


def define_array_access(result_type: Any, size: int, generate: Callable[..., Any], *value_types: Any) -> Any:
    """Return the intrinsic `(array, index, *values)`, which accesses `size` bytes from element `index` on.

    `generate(builder, pointer, *values)` emits its code.
    """

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = emit_element_pointer(context, builder, signature.args[0], arguments[0], arguments[1], size)
        result = generate(builder, pointer, *arguments[2:])
        return context.get_dummy_value() if result_type == types.void else result

    def resolve(array: Any) -> Any:
        return (result_type(array, types.int64, *value_types), emit) if isinstance(array, ArrayType) else None

    # numba reads the parameter count from the typing function.
    typing_functions = [
        lambda _context, array, index: resolve(array),
        lambda _context, array, index, first: resolve(array),
        lambda _context, array, index, first, second: resolve(array),
    ]
    return intrinsic(typing_functions[len(value_types)])


def define_cast(target: type[Array[Element]]) -> Callable[[Array[Any]], Array[Element]]:
    """Return the intrinsic that views the memory of any array as a `target`."""
    target_type = get_numba_type(target)

    def emit(_context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        size = builder.mul(builder.extract_value(arguments[0], 1), _INT64(signature.args[0].element_dtype.itemsize))
        length = builder.udiv(size, _INT64(target_type.element_dtype.itemsize))
        return emit_array(builder, builder.extract_value(arguments[0], 0), length)

    return intrinsic(lambda _context, array: (target_type(array), emit))


def define_view(struct: type[Element]) -> Callable[[Bytes, int], Element]:
    """Return the intrinsic `(data, offset)` that views the bytes at `offset` as a `struct`."""
    return define_array_access(get_numba_type(struct), get_size(struct), lambda _builder, pointer: pointer)


def _emit_prefetch(_context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    offset = builder.mul(arguments[1], _INT64(signature.args[0].element_dtype.itemsize))
    pointer = builder.gep(builder.extract_value(arguments[0], 0), [offset])
    function_type = ir.FunctionType(ir.VoidType(), [pointer.type, _INT32, _INT32, _INT32])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    builder.call(function, [pointer, _INT32(0), _INT32(3), _INT32(1)])


def _emit_copy(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    array_type = signature.args[0]
    size = builder.mul(arguments[2], _INT64(array_type.element_dtype.itemsize))
    pointers = [emit_element_pointer(context, builder, array_type, array, _INT64(0), size) for array in arguments[:2]]
    cgutils.raw_memcpy(builder, *pointers, size, 1)


def _emit_fill(_context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
    cgutils.memset(
        builder, builder.extract_value(arguments[0], 0), builder.extract_value(arguments[0], 1), arguments[1]
    )


def _emit_address(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
    return builder.ptrtoint(builder.extract_value(arguments[0], 0), _INT64)


def _emit_fence(_context: Any, builder: Any, _signature: Any, _arguments: Any) -> None:
    builder.fence("acq_rel")


as_bytes = define_cast(Bytes)
as_uint16 = define_cast(Array[UInt16])
as_uint32 = define_cast(Array[UInt32])
as_int32 = define_cast(Array[Int32])
as_int64 = define_cast(Array[int])
# prefetch_element(array, index) accepts an index out of bounds. A prefetch stalls until its address is translated,
# so TLB misses overlap only in a loop that does little else.
prefetch_element: Callable[[Array[Any], int], None] = intrinsic(
    lambda _context, array, index: (types.void(array, types.int64), _emit_prefetch)
)
# copy_elements(target, source, count), for arrays of one type that don't overlap.
copy_elements: Callable[[Array[Any], Array[Any], int], None] = intrinsic(
    lambda _context, target, source, count: (types.void(target, target, types.int64), _emit_copy)
)
fill_array: Callable[[Bytes, int], None] = intrinsic(
    lambda _context, array, value: (types.void(_BYTES, types.uint8), _emit_fill)
)
# The address of the first element, for a system call.
get_array_address: Callable[[Array[Any]], int] = intrinsic(lambda _context, array: (types.int64(array), _emit_address))
# An acquire and release fence. A writer calls it before the store that publishes data, and a reader after that load.
order_memory: Callable[[], None] = intrinsic(lambda _context: (types.void(), _emit_fence))

"""Access to raw memory from kernels, for packed, memory-mapped and shared data.

An address is an int64, and every integer load returns an int64. Nothing is bounds-checked, and the
caller keeps the memory alive. Loads and stores need no alignment.
Use an array in a loop that should be vectorized: loads by address become slow gathers.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from coengage.jit.compile import compile_kernel
from coengage.jit.link_only import LinkOnlyCompiler

# Kernels on raw memory allocate nothing, so they need no reference counting.
compile_entry = compile_kernel(_nrt=False, no_cfunc_wrapper=True)
_CALLEE_OPTIONS = {"no_cfunc_wrapper": True, "no_cpython_wrapper": True, "pipeline_class": LinkOnlyCompiler}
compile_helper = compile_kernel(_nrt=False, cache=False, **_CALLEE_OPTIONS)
compile_inline = compile_kernel(_nrt=False, cache=False, forceinline=True, **_CALLEE_OPTIONS)

_BYTE, _INT32, _INT64 = ir.IntType(8), ir.IntType(32), ir.IntType(64)


def _cast_pointer(builder: Any, address: Any, element_type: Any = _BYTE) -> Any:
    return builder.inttoptr(address, element_type.as_pointer())


def define_intrinsic(signature: Any, generate: Callable[..., Any]) -> Any:
    """Return an intrinsic whose code is emitted by `generate(builder, *arguments)`."""

    def emit(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        result = generate(builder, *arguments)
        return context.get_dummy_value() if signature.return_type == types.void else result

    # numba reads the parameter count from the typing function.
    typing_functions = {
        1: lambda _context, first: (signature, emit),
        2: lambda _context, first, second: (signature, emit),
        3: lambda _context, first, second, third: (signature, emit),
        4: lambda _context, first, second, third, fourth: (signature, emit),
        5: lambda _context, first, second, third, fourth, fifth: (signature, emit),
    }
    return intrinsic(typing_functions[len(signature.args)])


def _define_integer_access(bit_count: int) -> tuple[Any, Any]:
    integer_type = ir.IntType(bit_count)

    def emit_load(builder: Any, address: Any) -> Any:
        return builder.zext(builder.load(_cast_pointer(builder, address, integer_type), align=1), _INT64)

    def emit_store(builder: Any, address: Any, value: Any) -> None:
        builder.store(builder.trunc(value, integer_type), _cast_pointer(builder, address, integer_type), align=1)

    return define_intrinsic(types.int64(types.int64), emit_load), define_intrinsic(
        types.void(types.int64, types.int64), emit_store
    )


def _emit_prefetch(builder: Any, address: Any) -> None:
    function_type = ir.FunctionType(ir.VoidType(), [_BYTE.as_pointer(), _INT32, _INT32, _INT32])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    builder.call(function, [_cast_pointer(builder, address), _INT32(0), _INT32(3), _INT32(1)])


def _emit_likely(builder: Any, condition: Any) -> Any:
    function_type = ir.FunctionType(condition.type, [condition.type] * 2)
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.expect.i1")
    return builder.call(function, [condition, cgutils.true_bit])


def _emit_copy(builder: Any, target: Any, source: Any, size: Any) -> None:
    cgutils.raw_memcpy(builder, _cast_pointer(builder, target), _cast_pointer(builder, source), size, 1)


load_u8, store_u8 = _define_integer_access(8)
load_u32, _ = _define_integer_access(32)
load_i64, store_i64 = _define_integer_access(64)
prefetch = define_intrinsic(types.void(types.int64), _emit_prefetch)
copy_bytes = define_intrinsic(types.void(types.int64, types.int64, types.int64), _emit_copy)
is_likely = define_intrinsic(types.boolean(types.boolean), _emit_likely)


def _emit_buffer_address(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return builder.ptrtoint(context.make_array(signature.args[0])(context, builder, arguments[0]).data, _INT64)


_get_buffer_address = intrinsic(lambda _context, buffer: (types.int64(buffer), _emit_buffer_address))


@compile_kernel(nogil=False)
def get_address(buffer: Any) -> int:
    """Return the address of a contiguous array or byte buffer."""
    return _get_buffer_address(buffer)


# This cast keeps a constant or a narrow field from compiling a second specialization of a callee.
to_int64: Callable[[Any], int] = np.int64  # type: ignore[assignment]

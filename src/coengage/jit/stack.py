"""Scratch memory on a kernel's stack."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba.core import cgutils
from numba.extending import intrinsic

from coengage.jit.lowering import emit_array
from coengage.jit.types import Array, get_numba_type

STACK_ARRAY_LENGTH = 256


def _emit_allocation(_context: Any, builder: Any, _signature: Any, _arguments: Any) -> Any:
    pointer = cgutils.alloca_once(builder, ir.ArrayType(ir.IntType(64), STACK_ARRAY_LENGTH))
    return emit_array(builder, builder.bitcast(pointer, cgutils.voidptr_t), ir.IntType(64)(STACK_ARRAY_LENGTH))


# The elements are valid until the calling kernel returns.
allocate_stack_array: Callable[[], Array[int]] = intrinsic(
    lambda _context: (get_numba_type(Array[int])(), _emit_allocation)
)

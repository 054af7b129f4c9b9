"""Calls of typed kernels from Python code for which each microsecond counts."""

import ctypes
import functools

from coengage.jit.compile import Function, get_declared_types
from coengage.jit.types import Struct


@functools.cache  # Compiling takes a lock that all processes of the machine share.
def get_machine_code(kernel: Function) -> Function:
    """Return the compiled code of a typed kernel. Calling that skips numba's dispatch by argument types."""
    return kernel.compile(get_declared_types(kernel))  # type: ignore[attr-defined]


def copy_field_bytes(instance: Struct, name: str) -> bytes:
    """Return the content of the Bytes field `name`, which a kernel has set."""
    field_format, offset, _ = instance._formats[name]
    return ctypes.string_at(*field_format.unpack_from(vars(instance)["_memory"], offset))

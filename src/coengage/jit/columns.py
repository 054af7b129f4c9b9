"""Passes the columns of a named tuple to a kernel, as a Struct of Arrays."""

from typing import Any, TypeVar, get_args

import numpy as np
from numpy.typing import NDArray

from coengage.jit.types import Array, Struct, get_dtype, is_struct

Columns = TypeVar("Columns", bound=Struct)


def create_struct(declaration: type[Columns], *values: Any) -> Columns:
    """Return the `values` as the first fields of a `declaration`. An array is copied only if its type differs."""
    fields = zip(declaration.__annotations__.items(), values, strict=False)
    return declaration(
        **{
            name: value if is_struct(field) or field in (int, float) else Array.convert(get_args(field)[0], value)
            for (name, field), value in fields
        }
    )


def allocate_struct(declaration: type[Columns], length: int) -> Columns:
    """Return a `declaration` whose fields are uninitialized Arrays of `length`."""
    fields = declaration.__annotations__.values()
    return create_struct(declaration, *(np.empty(length, get_dtype(*get_args(field))) for field in fields))


def list_columns(struct: Struct) -> list[NDArray[Any]]:
    """Return the values of a Struct whose fields are Arrays."""
    return [getattr(struct, name).values for name in type(struct).__annotations__]

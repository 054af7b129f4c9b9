"""Kernel argument types, declared by annotations that both mypy and numba check.

See journal/decisions/requests/typed-kernels.md.
"""

import functools
import struct
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Annotated, Any, ClassVar, Generic, TypeVar, get_args, get_origin, overload

import numba
import numpy as np
import pyarrow as pa
from numba import types
from numpy.typing import ArrayLike, NDArray

Element = TypeVar("Element")

# Types of fields and elements, besides `int` (64 bits), `float` and `bool`. A kernel loads every integer as an `int`.
UInt8 = Annotated[int, np.uint8]
UInt16 = Annotated[int, np.uint16]
UInt32 = Annotated[int, np.uint32]
Int32 = Annotated[int, np.int32]
Float32 = Annotated[float, np.float32]

_BUILTIN_DTYPES = {int: np.int64, float: np.float64, bool: np.bool_}
_ARRAY_DTYPE = np.dtype([("address", np.int64), ("length", np.int64)])


class Array(Generic[Element]):
    """An address and a length. Kernels index and slice it, without negative indexes, and Python uses `values`."""

    __slots__ = ("_address", "_buffer", "_length", "_numba_type_", "_structs")
    _structs: Sequence["Struct"]

    def __init__(self, element: Any, buffer: Any) -> None:
        """View `buffer`, which is contiguous and holds bytes or values of the type `element`."""
        self._numba_type_ = _get_array_type(element)
        dtype = self._numba_type_.element_dtype
        if isinstance(buffer, np.ndarray):
            if buffer.dtype not in (dtype, np.uint8):
                raise TypeError(f"buffer must have dtype={dtype}, got {buffer.dtype}")
            buffer = buffer.reshape(-1, copy=False).view(np.uint8)
        self._buffer = pa.py_buffer(buffer)
        self._address, self._length = self._buffer.address, self._buffer.size // dtype.itemsize

    @staticmethod
    def convert(element: Any, values: ArrayLike) -> "Array[Any]":
        """Return `values` with the type `element`, and copy them only if necessary."""
        return Array(element, np.ascontiguousarray(values, get_dtype(element)))

    @staticmethod
    def from_structs(element: Any, structs: Sequence["Struct"]) -> "Array[Any]":
        """Return copies of `structs`, and keep the memory of their fields alive."""
        array: Array[Any] = Array(element, bytearray().join(vars(value)["_memory"] for value in structs))
        array._structs = structs
        return array

    @property
    def values(self) -> NDArray[Any]:
        return np.frombuffer(self._buffer, self._numba_type_.element_dtype, self._length)

    @property
    def span(self) -> tuple[int, int]:
        """The value of an Array field in a NumPy record, which does not keep the memory alive."""
        return self._address, self._length

    def __len__(self) -> int:
        return self._length

    if TYPE_CHECKING:

        @overload
        def __getitem__(self, index: int, /) -> Element: ...
        @overload
        def __getitem__(self, index: slice, /) -> "Array[Element]": ...
        def __getitem__(self, index: int | slice, /) -> Any: ...
        def __setitem__(self, index: int, value: Element, /) -> None: ...


Bytes = Array[UInt8]


def _create_scalar_property(field_format: struct.Struct, offset: int) -> property:
    unpack = field_format.unpack_from
    return property(lambda instance: unpack(instance._memory, offset)[0])


class Struct:
    """A record of annotated fields without padding, which kernels receive by reference.

    A field is a scalar, an Array, or a reference to another Struct. The elements of an Array are stored inline.
    An instance that Python creates keeps its fields' memory alive, and its omitted fields are zero.
    """

    _formats: ClassVar[dict[str, tuple[struct.Struct, int, Any]]]  # Each field's format, offset and numba type.

    def __init_subclass__(cls) -> None:
        cls._formats = {}
        for name, (dtype, offset, *_) in (get_dtype(cls).fields or {}).items():
            field_format = struct.Struct("qq" if dtype == _ARRAY_DTYPE else dtype.char)
            cls._formats[name] = field_format, offset, (field_type := get_numba_type(cls.__annotations__[name]))
            if not isinstance(field_type, ArrayType | StructType):
                setattr(cls, name, _create_scalar_property(field_format, offset))

    def __init__(self, memory: NDArray[np.uint8] | None = None, /, **fields: Any) -> None:
        """Use the start of `memory`, which other processes may share, or else new memory."""
        memory = np.zeros(get_size(type(self)), np.uint8) if memory is None else memory
        vars(self).update(_memory=memory.data, _address=memory.ctypes.data, _numba_type_=get_numba_type(type(self)))
        for name, value in fields.items():
            setattr(self, name, value)

    def _set_field(self, name: str, value: Any) -> None:
        field_format, offset, field_type = self._formats[name]
        if type(field_type) not in (ArrayType, StructType):  # numba's metaclass makes `isinstance` slow.
            # `pack_into` would first zero the field, which other processes may be reading.
            vars(self)["_memory"][offset : offset + field_format.size] = field_format.pack(value)
            return
        if getattr(value, "_numba_type_", None) != field_type:
            raise TypeError(f"{type(self).__name__}.{name} must be {field_type}, got {value!r}")
        words = (value._address, len(value)) if isinstance(value, Array) else (value._address,)
        field_format.pack_into(vars(self)["_memory"], offset, *words)
        vars(self)[name] = value

    if not TYPE_CHECKING:  # mypy would accept any attribute name.
        __setattr__ = _set_field


class ArrayType(types.Type):  # type: ignore[misc]
    def __init__(self, element: Any) -> None:
        self.element, self.element_dtype = element, get_dtype(element)
        super().__init__(f"Array[{get_numba_type(element) if is_struct(element) else self.element_dtype}]")


class StructType(types.Type):  # type: ignore[misc]
    def __init__(self, declaration: type[Struct]) -> None:
        self.declaration = declaration
        super().__init__(f"{declaration.__module__}.{declaration.__qualname__}")


def is_struct(annotation: Any) -> bool:
    return isinstance(annotation, type) and issubclass(annotation, Struct)


def _create_dtype(annotation: Any) -> np.dtype[Any]:
    """Return the memory layout of an array element."""
    if is_struct(annotation):
        fields = annotation.__annotations__.items()
        return np.dtype([(name, np.int64 if is_struct(field) else get_dtype(field)) for name, field in fields])
    if get_origin(annotation) is Array:
        return _ARRAY_DTYPE
    return np.dtype(_BUILTIN_DTYPES.get(annotation) or get_args(annotation)[1])


def get_size(annotation: Any) -> int:
    return get_dtype(annotation).itemsize


def get_field_offset(declaration: type[Struct], name: str) -> int:
    return declaration._formats[name][1]


def _create_numba_type(annotation: Any) -> Any:
    """Return the type that a kernel gives to values of `annotation`, or None if numba must infer it."""
    if is_struct(annotation):
        return StructType(annotation)
    if get_origin(annotation) is Array:
        return _get_array_type(get_args(annotation)[0])
    if annotation not in _BUILTIN_DTYPES and get_origin(annotation) is not Annotated:
        return None
    return types.int64 if get_dtype(annotation).kind in "iu" else numba.from_dtype(get_dtype(annotation))


get_dtype: Callable[[Any], np.dtype[Any]] = functools.cache(_create_dtype)
get_numba_type: Callable[[Any], Any] = functools.cache(_create_numba_type)
_get_array_type = functools.cache(ArrayType)

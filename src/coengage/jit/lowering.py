"""Teaches numba the operations of Array and Struct (types.py). NUMBA_BOUNDSCHECK=1 checks every access."""

import operator
from typing import Any

import numba
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AttributeTemplate
from numba.extending import (
    NativeValue,
    infer_getattr,
    lower_builtin,
    lower_getattr_generic,
    lower_setattr_generic,
    models,
    register_model,
    type_callable,
    unbox,
)

from coengage.jit.types import ArrayType, StructType, get_dtype, get_field_offset, get_numba_type, is_struct

_INT64, _POINTER = ir.IntType(64), ir.IntType(8).as_pointer()
_ARRAY = ir.LiteralStructType([_POINTER, _INT64])

register_model(StructType)(lambda manager, struct: models.PrimitiveModel(manager, struct, _POINTER))
register_model(ArrayType)(lambda manager, array: models.PrimitiveModel(manager, array, _ARRAY))


def emit_array(builder: Any, pointer: Any, length: Any) -> Any:
    return cgutils.make_anonymous_struct(builder, [pointer, length], _ARRAY)


def emit_element_pointer(context: Any, builder: Any, array_type: ArrayType, array: Any, index: Any, size: Any) -> Any:
    """Return the pointer to element `index`, from which the caller accesses `size` bytes."""
    element_size = _INT64(array_type.element_dtype.itemsize)
    offset = builder.mul(index, element_size, flags=["nsw"])
    if numba.config.BOUNDSCHECK:
        end = builder.add(offset, _INT64(size) if isinstance(size, int) else size)
        limit = builder.mul(builder.extract_value(array, 1), element_size)
        is_outside = builder.or_(builder.icmp_unsigned(">", offset, end), builder.icmp_unsigned(">", end, limit))
        with builder.if_then(is_outside, likely=False):
            context.call_conv.return_user_exc(builder, IndexError, (f"an index of {array_type} is out of bounds",))
    return builder.gep(builder.extract_value(array, 0), [offset], inbounds=True)


def _get_stored_type(annotation: Any) -> Any:
    value_type = get_numba_type(annotation)
    return numba.from_dtype(get_dtype(annotation)) if value_type == types.int64 else value_type


def _emit_load(context: Any, builder: Any, pointer: Any, annotation: Any) -> Any:
    stored_type = _get_stored_type(annotation)
    pointer = builder.bitcast(pointer, context.get_data_type(stored_type).as_pointer())
    value = context.unpack_value(builder, stored_type, pointer, align=1)
    return context.cast(builder, value, stored_type, get_numba_type(annotation))


def _emit_store(context: Any, builder: Any, pointer: Any, annotation: Any, value: Any, value_type: Any) -> None:
    stored_type = _get_stored_type(annotation)
    pointer = builder.bitcast(pointer, context.get_data_type(stored_type).as_pointer())
    context.pack_value(builder, stored_type, context.cast(builder, value, value_type, stored_type), pointer, align=1)


@infer_getattr
class _StructFields(AttributeTemplate):  # type: ignore[misc]
    key = StructType

    def generic_resolve(self, struct: StructType, name: str) -> Any:
        return get_numba_type(struct.declaration.__annotations__.get(name))


def _locate_field(builder: Any, struct: StructType, pointer: Any, name: str) -> tuple[Any, Any]:
    offset = get_field_offset(struct.declaration, name)
    return builder.gep(pointer, [_INT64(offset)], inbounds=True), struct.declaration.__annotations__[name]


def _emit_field_load(context: Any, builder: Any, struct: StructType, pointer: Any, name: str) -> Any:
    return _emit_load(context, builder, *_locate_field(builder, struct, pointer, name))


def _emit_field_store(context: Any, builder: Any, signature: Any, arguments: Any, name: str) -> None:
    field = _locate_field(builder, signature.args[0], arguments[0], name)
    _emit_store(context, builder, *field, arguments[1], signature.args[1])


def _locate_element(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    array_type, index = signature.args[0], context.cast(builder, arguments[1], signature.args[1], types.int64)
    return emit_element_pointer(context, builder, array_type, arguments[0], index, array_type.element_dtype.itemsize)


def _emit_element_load(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    pointer, element = _locate_element(context, builder, signature, arguments), signature.args[0].element
    return pointer if is_struct(element) else _emit_load(context, builder, pointer, element)


def _emit_element_store(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    pointer, array_type = _locate_element(context, builder, signature, arguments), signature.args[0]
    if is_struct(array_type.element):
        cgutils.raw_memmove(builder, pointer, arguments[2], _INT64(array_type.element_dtype.itemsize), 1)
    else:
        _emit_store(context, builder, pointer, array_type.element, arguments[2], signature.args[2])
    return context.get_dummy_value()


def _emit_slice(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    bounds, length = (
        context.make_helper(builder, signature.args[1], arguments[1]),
        builder.extract_value(arguments[0], 1),
    )
    stop = builder.select(builder.icmp_signed("<", bounds.stop, length), bounds.stop, length)
    pointer = emit_element_pointer(context, builder, signature.args[0], arguments[0], bounds.start, 0)
    return emit_array(builder, pointer, builder.sub(stop, bounds.start))


def _type_element_load(array: Any, index: Any) -> Any:
    if not isinstance(array, ArrayType):
        return None
    if isinstance(index, types.SliceType):
        return None if index.has_step else array
    return get_numba_type(array.element) if isinstance(index, types.Integer) else None


def _type_element_store(array: Any, index: Any, value: Any) -> Any:
    element_type = _type_element_load(array, index)
    return types.void if element_type and (value == element_type or not is_struct(array.element)) else None


def _unbox_integer(unboxer: Any, instance: Any, name: str) -> Any:
    attribute = unboxer.pyapi.object_getattr_string(instance, name)
    value = unboxer.pyapi.long_as_longlong(attribute)
    unboxer.pyapi.decref(attribute)
    return value


def _unbox_argument(argument_type: Any, instance: Any, unboxer: Any) -> Any:
    pointer = unboxer.builder.inttoptr(_unbox_integer(unboxer, instance, "_address"), _POINTER)
    if isinstance(argument_type, StructType):
        return NativeValue(pointer)
    return NativeValue(emit_array(unboxer.builder, pointer, _unbox_integer(unboxer, instance, "_length")))


lower_getattr_generic(StructType)(_emit_field_load)
lower_setattr_generic(StructType)(_emit_field_store)
type_callable(operator.getitem)(lambda _context: _type_element_load)
type_callable(operator.setitem)(lambda _context: _type_element_store)
type_callable(len)(lambda _context: lambda array: types.int64 if isinstance(array, ArrayType) else None)
lower_builtin(operator.getitem, ArrayType, types.Integer)(_emit_element_load)
lower_builtin(operator.getitem, ArrayType, types.SliceType)(_emit_slice)
lower_builtin(operator.setitem, ArrayType, types.Integer, types.Any)(_emit_element_store)
lower_builtin(len, ArrayType)(lambda _context, builder, _signature, arguments: builder.extract_value(arguments[0], 1))
unbox(StructType)(_unbox_argument)
unbox(ArrayType)(_unbox_argument)

"""Parameters of the retrieval routes. Validation and the OpenAPI document both use these types.

A field of both RecommendationOptions and Request is an option of GET, POST, batch and explain requests.
"""

from types import NoneType
from typing import Annotated, ClassVar, Literal, TypeAlias, TypeVar
from urllib.parse import parse_qsl

import msgspec
from msgspec import UNSET, Meta, UnsetType

from coengage.core.errors import InvalidInputError
from coengage.events.schema import MAX_ID_BYTES
from coengage.retrieval.options import parse_options
from coengage.retrieval.requests import (
    DEFAULT_COUNT,
    MAX_COUNT,
    MAX_EXCLUDE_ITEMS,
    MAX_SEED_ITEMS,
    SOURCE_BITS,
    Request,
    check_range,
)

Parameters = TypeVar("Parameters", bound=msgspec.Struct)

_NULL = msgspec.Raw(b"null")
_SOURCE_PATTERN = f"({'|'.join(SOURCE_BITS)})"

TextId: TypeAlias = Annotated[
    str, Meta(min_length=1, max_length=MAX_ID_BYTES, description=f"An ID of 1 to {MAX_ID_BYTES} UTF-8 bytes.")
]
NodeId: TypeAlias = TextId | Annotated[int, Meta(extra_json_schema={"minimum": -(2**63), "maximum": 2**64 - 1})]
SourceText: TypeAlias = Annotated[
    str, Meta(pattern=f"^{_SOURCE_PATTERN}(,{_SOURCE_PATTERN})*$", description="Comma-separated candidate sources.")
]
SourceList: TypeAlias = Annotated[list[Literal["u2i2i", "u2u2i", "fallback"]], Meta(min_length=1)]


def encode_id(node_id: str | int, field: str) -> bytes:
    if isinstance(node_id, int):
        check_range(field, node_id, -(2**63), 2**64 - 1)
    encoded = str(node_id).encode()
    check_range(f"byte length of {field}", len(encoded), 1, MAX_ID_BYTES)
    return encoded


def encode_ids(node_ids: tuple[str | int, ...], field: str) -> tuple[bytes, ...]:
    """`node_ids` have passed the validation of NodeId, which suffices for an ASCII string."""
    return tuple(
        [value.encode() if type(value) is str and value.isascii() else encode_id(value, field) for value in node_ids]
    )


class ListOptions(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    count: Annotated[int, Meta(ge=1, le=MAX_COUNT, description="The number of results.")] = DEFAULT_COUNT
    min_version: Annotated[int, Meta(ge=0, description="The lowest acceptable graph version.")] | None = None


class SimilarItemsQuery(ListOptions, kw_only=True):
    item_id: TextId


class SimilarUsersQuery(ListOptions, kw_only=True):
    user_id: TextId


class RecommendationOptions(ListOptions, kw_only=True):
    sources: SourceText | SourceList | UnsetType = UNSET
    exclude_seen: Annotated[bool, Meta(description="Omit the user's own items. True by default.")] | UnsetType = UNSET

    def create_request(self, user_id: str | int | None, **item_lists: tuple[bytes, ...]) -> Request:
        encoded_id = b"" if user_id is None else encode_id(user_id, "user_id")
        options = {name: value for name in _OPTION_NAMES if (value := getattr(self, name)) is not UNSET}
        return Request(encoded_id, **parse_options(options | item_lists))


_OPTION_NAMES = [name for name in RecommendationOptions.__struct_fields__ if name in Request._fields]


class RecommendationQuery(RecommendationOptions, kw_only=True):
    user_id: TextId
    sources: SourceText | UnsetType = UNSET

    def to_request(self) -> Request:
        return self.create_request(self.user_id)


class RecommendationBody(RecommendationOptions, kw_only=True):
    extra_json_schema: ClassVar[dict[str, object]] = {
        "anyOf": [
            {"required": ["user_id"], "properties": {"user_id": {"anyOf": [{"type": "string"}, {"type": "integer"}]}}},
            {"required": ["seed_items"], "properties": {"seed_items": {"type": "array", "items": {}, "minItems": 1}}},
        ]
    }

    user_id: NodeId | None = None
    seed_items: Annotated[
        tuple[NodeId, ...], Meta(max_length=MAX_SEED_ITEMS, description="Items to use as additional seeds.")
    ] = ()
    exclude_items: Annotated[
        tuple[NodeId, ...], Meta(max_length=MAX_EXCLUDE_ITEMS, description="Items to omit from the response.")
    ] = ()

    def to_request(self) -> Request:
        if self.user_id is None and not self.seed_items:
            raise InvalidInputError("invalid request body: user_id is required unless seed_items is given")
        seed_items = encode_ids(self.seed_items, "an ID in seed_items")
        exclude_items = encode_ids(self.exclude_items, "an ID in exclude_items")
        return self.create_request(self.user_id, seed_items=seed_items, exclude_items=exclude_items)


def parse_query(query: bytes, parameter_type: type[Parameters]) -> Parameters:
    try:
        pairs = parse_qsl(query.decode(), keep_blank_values=True, errors="strict")
        values = dict(pairs)
        if len(values) < len(pairs):
            raise InvalidInputError(f"invalid query: a parameter is repeated in {[name for name, _ in pairs]}")
        if "seed_items" in values or "exclude_items" in values:
            raise InvalidInputError("invalid query: seed_items and exclude_items need POST /v1/recommendations")
        parameters = msgspec.convert(values, parameter_type, strict=False)
        for name, text in values.items():
            if (
                type(getattr(parameters, name, "")) in (int, NoneType) and not text.isdigit()
            ):  # Such as "1e2" or "null".
                raise InvalidInputError(f"invalid query: {name} must be a non-negative integer, got {text!r}")
        return parameters
    except (UnicodeDecodeError, msgspec.ValidationError) as error:
        raise InvalidInputError(f"invalid query: {error}") from error


def parse_body(body: bytes | bytearray, parameter_type: type[Parameters]) -> Parameters:
    """A field that is null gets its default, because many JSON libraries write unset fields that way."""
    try:
        if b"null" in body:
            fields = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
            body = msgspec.json.encode({name: value for name, value in fields.items() if value != _NULL})
        return msgspec.json.decode(body, type=parameter_type)
    except (UnicodeDecodeError, msgspec.DecodeError, RecursionError) as error:
        raise InvalidInputError(f"invalid request body: {error}") from error

"""Parameters of the retrieval routes. Validation and the OpenAPI document both use these types."""

from types import NoneType
from typing import Annotated, Any, ClassVar, TypeAlias, TypeVar
from urllib.parse import parse_qsl

import msgspec
from msgspec import UNSET, Meta, UnsetType

from coengage.core.errors import InvalidInputError
from coengage.retrieval.options import (
    Count,
    FilterOptions,
    NodeId,
    RecommendationOptions,
    Scenarios,
    SourceText,
    TextId,
    encode_id,
)
from coengage.retrieval.requests import (
    DEFAULT_COUNT,
    MAX_EXCLUDE_ITEMS,
    MAX_SEED_ITEMS,
    Request,
)

Parameters = TypeVar("Parameters", bound=msgspec.Struct)

_NULL = msgspec.Raw(b"null")
_REPEATABLE_NAMES = {"filter", "exclude_filter", "max_per_value"}

MinVersion: TypeAlias = Annotated[int, Meta(ge=0, description="The lowest acceptable graph version.")] | None
_ValueTerm: TypeAlias = Annotated[str, Meta(extra_json_schema={"pattern": r"^[^:]{1,64}:[\s\S]{1,256}$"})]
_LimitTerm: TypeAlias = Annotated[str, Meta(extra_json_schema={"pattern": "^[^:]{1,64}:0*([1-9][0-9]{0,2}|1000)$"})]
QueryValues: TypeAlias = Annotated[list[_ValueTerm], Meta(description="Each is attribute:value.")] | UnsetType
QueryLimits: TypeAlias = Annotated[list[_LimitTerm], Meta(description="Each is attribute:limit.")] | UnsetType


def encode_ids(node_ids: tuple[str | int, ...], field: str) -> tuple[bytes, ...]:
    """`node_ids` have passed the validation of NodeId, which suffices for an ASCII string."""
    return tuple(
        [value.encode() if type(value) is str and value.isascii() else encode_id(value, field) for value in node_ids]
    )


class SimilarUsersQuery(msgspec.Struct, forbid_unknown_fields=True):
    user_id: TextId
    count: Count = DEFAULT_COUNT
    min_version: MinVersion = None


class SimilarItemsBody(FilterOptions, kw_only=True):
    item_id: NodeId
    min_version: MinVersion = None


class SimilarItemsQuery(SimilarItemsBody, kw_only=True):
    item_id: TextId
    filter: QueryValues = UNSET  # type: ignore[assignment]
    exclude_filter: QueryValues = UNSET  # type: ignore[assignment]
    max_per_value: QueryLimits = UNSET  # type: ignore[assignment]


class RecommendationParameters(RecommendationOptions, kw_only=True):
    min_version: MinVersion = None


class RecommendationQuery(RecommendationParameters, kw_only=True):
    user_id: TextId
    sources: SourceText | UnsetType = UNSET
    filter: QueryValues = UNSET  # type: ignore[assignment]
    exclude_filter: QueryValues = UNSET  # type: ignore[assignment]
    max_per_value: QueryLimits = UNSET  # type: ignore[assignment]

    def to_request(self, scenarios: Scenarios) -> Request:
        return Request(encode_id(self.user_id, "user_id"), **self.create_fields(scenarios))


class RecommendationBody(RecommendationParameters, kw_only=True):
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

    def to_request(self, scenarios: Scenarios) -> Request:
        if self.user_id is None and not self.seed_items:
            raise InvalidInputError("invalid request body: user_id is required unless seed_items is given")
        seed_items = encode_ids(self.seed_items, "an ID in seed_items")
        exclude_items = encode_ids(self.exclude_items, "an ID in exclude_items")
        user_id = b"" if self.user_id is None else encode_id(self.user_id, "user_id")
        return Request(user_id, seed_items=seed_items, exclude_items=exclude_items, **self.create_fields(scenarios))


def parse_query(query: bytes, parameter_type: type[Parameters]) -> Parameters:
    try:
        pairs = parse_qsl(query.decode(), keep_blank_values=True, errors="strict")
        values: dict[str, Any] = {}
        for name, text in pairs:
            if name in _REPEATABLE_NAMES:
                values.setdefault(name, []).append(text)
            elif name in values:
                raise InvalidInputError(f"invalid query: the parameter {name!r:.100} is repeated")
            else:
                values[name] = text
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

"""Validates the options of a request or a scenario, and converts them to the fields of a Request.

An option that is declared here is a parameter of the HTTP routes, a keyword of Recommender, and a key of a scenario.
"""

import zlib
from collections.abc import Callable, Mapping
from typing import Annotated, Any, TypeAlias

import msgspec
from msgspec import UNSET, Meta, UnsetType

from coengage.config.scenarios import ScenarioConfig
from coengage.core.errors import InvalidInputError
from coengage.events.attributes import MAX_NAME_BYTES
from coengage.events.id_text import format_value
from coengage.events.schema import MAX_ID_BYTES
from coengage.retrieval.requests import (
    DEFAULT_COUNT,
    MAX_COUNT,
    MAX_TERM_COUNT,
    SOURCE_BITS,
    Request,
    check_range,
    parse_sources,
)

_SOURCE_PATTERN = f"({'|'.join(SOURCE_BITS)})"

Scenarios: TypeAlias = Mapping[str, Mapping[str, Any]]  # By name: the defaults of the fields of a Request.
TextId: TypeAlias = Annotated[
    str, Meta(min_length=1, max_length=MAX_ID_BYTES, description=f"1 to {MAX_ID_BYTES} UTF-8 bytes.")
]
NodeId: TypeAlias = TextId | Annotated[int, Meta(extra_json_schema={"minimum": -(2**63), "maximum": 2**64 - 1})]
Count: TypeAlias = Annotated[int, Meta(ge=1, le=MAX_COUNT)]
SourceText: TypeAlias = Annotated[
    str, Meta(pattern=f"^{_SOURCE_PATTERN}(,{_SOURCE_PATTERN})*$", description="Comma-separated candidate sources.")
]
SourceList: TypeAlias = Annotated[list[Annotated[str, Meta(pattern=f"^{_SOURCE_PATTERN}$")]], Meta(min_length=1)]
AttributeValue: TypeAlias = NodeId | bool | Annotated[float, Meta(ge=1 - 2**53, le=2**53 - 1)]
AttributeValues: TypeAlias = dict[str, AttributeValue | list[AttributeValue]]


class FilterOptions(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """The options that similar items share with recommendations."""

    count: Annotated[Count, Meta(description=f"The number of results. {DEFAULT_COUNT} by default.")] | UnsetType = UNSET
    filter: Annotated[AttributeValues, Meta(description="An item needs a value of each attribute.")] | UnsetType = UNSET
    exclude_filter: Annotated[AttributeValues, Meta(description="An item may have none of these.")] | UnsetType = UNSET
    max_per_value: Annotated[dict[str, Count], Meta(description="The most results per value.")] | UnsetType = UNSET
    scenario: Annotated[str, Meta(description="The configured scenario that supplies defaults.")] | UnsetType = UNSET

    def create_fields(self, scenarios: Scenarios) -> dict[str, Any]:
        """Return the fields of a Request that these options or their scenario set."""
        if self.scenario is not UNSET and self.scenario not in scenarios:
            raise InvalidInputError(f"scenario must be among {sorted(scenarios)}, got {self.scenario!r:.100}")
        fields = {} if self.scenario is UNSET else dict(scenarios[self.scenario])
        for name in _FIELD_NAMES:
            if (value := getattr(self, name, UNSET)) is not UNSET:
                fields[name] = _PARSERS[name](name, value) if name in _PARSERS else value
        return fields


class RecommendationOptions(FilterOptions, kw_only=True):
    sources: SourceText | SourceList | UnsetType = UNSET
    exclude_seen: Annotated[bool, Meta(description="Omit the user's own items. True by default.")] | UnsetType = UNSET


def encode_id(node_id: str | int, field: str) -> bytes:
    if isinstance(node_id, int):
        check_range(field, node_id, -(2**63), 2**64 - 1)
    encoded = str(node_id).encode()
    check_range(f"byte length of {field}", len(encoded), 1, MAX_ID_BYTES)
    return encoded


def _list_pairs(option: str, value: Mapping[str, Any] | list[str]) -> list[tuple[str, Any]]:
    """Return the attribute and the value of each term. A query has a list of texts. An empty list has one None."""
    if not isinstance(value, list):
        lists = {name: values if isinstance(values, list) else [values] for name, values in value.items()}
        return [(name, element) for name, values in lists.items() for element in values or [None]]
    if invalid_texts := [text for text in value if ":" not in text]:
        raise InvalidInputError(f"{option} must have the form attribute:value, got {invalid_texts[0]!r:.100}")
    return [text.partition(":")[::2] for text in value]


def _encode_terms(option: str, value: Mapping[str, Any] | list[str]) -> tuple[bytes, ...]:
    """An empty list becomes the empty value, which no item has."""
    pairs, terms = _list_pairs(option, value), []
    check_range(f"the number of values in {option}", len(pairs), 0, MAX_TERM_COUNT)
    for name, element in pairs:
        check_range(f"byte length of an attribute in {option}", len(name.encode()), 1, MAX_NAME_BYTES)
        if ":" in name:
            raise InvalidInputError(f"an attribute in {option} must not contain a colon, got {name!r}")
        if isinstance(element, bool | float):
            element = format_value(element)
        terms.append(name.encode() + b":" + (b"" if element is None else encode_id(element, f"a value in {option}")))
    return tuple(terms)


def _encode_limits(option: str, value: Mapping[str, int] | list[str]) -> tuple[bytes, ...]:
    terms = _encode_terms(option, value)
    for _, _, limit in (term.partition(b":") for term in terms):
        if not limit.isdigit():
            raise InvalidInputError(f"a limit in {option} must be an integer, got {limit.decode()!r}")
        check_range(f"a limit in {option}", int(limit), 1, MAX_COUNT)
    return terms


_FIELD_NAMES = [name for name in RecommendationOptions.__struct_fields__ if name in {*Request._fields} - {"scenario"}]
# An option without a parser is its own field value.
_PARSERS: dict[str, Callable[[str, Any], Any]] = {
    "sources": lambda _, names: parse_sources(names),
    "filter": _encode_terms,
    "exclude_filter": _encode_terms,
    "max_per_value": _encode_limits,
}


def parse_options(options: Mapping[str, Any], scenarios: Scenarios) -> dict[str, Any]:
    """Return the fields of a Request for the JSON values of RecommendationOptions."""
    try:
        return msgspec.convert(options, RecommendationOptions).create_fields(scenarios)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid option: {error}") from error


def hash_scenario(name: str) -> int:
    """Return 32 bits that identify the scenario on every server. The empty name gives 0."""
    return zlib.crc32(name.encode())


def parse_scenarios(configs: Mapping[str, ScenarioConfig]) -> Scenarios:
    scenarios = {}
    for name, config in configs.items():
        weights = {f"{source}_weight": weight for source, weight in config.source_weights.items()}
        try:
            fields = parse_options(config.model_extra or {}, {})
        except InvalidInputError as error:
            raise InvalidInputError(f"invalid configuration at scenarios.{name}: {error}") from error
        fields["scenario_exclude_filter"] = fields.pop("exclude_filter", ())
        scenarios[name] = fields | weights | {"scenario": hash_scenario(name)}
    return scenarios

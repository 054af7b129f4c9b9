"""The keyword options of the recommendation methods of the clients and of Recommender."""

import operator
from collections.abc import Callable, Iterable, Mapping
from typing import Any, TypedDict

from coengage.core.errors import InvalidInputError
from coengage.events.id_text import Value, format_id, format_value, list_elements


class FilterKeywords(TypedDict, total=False):
    """Each is the HTTP parameter of the same name. None selects the scenario's value, or else the default."""

    filter: Mapping[str, Value | Iterable[Value]] | None
    exclude_filter: Mapping[str, Value | Iterable[Value]] | None
    max_per_value: Mapping[str, int] | None
    scenario: str | None


class RecommendationKeywords(FilterKeywords, total=False):
    sources: str | Iterable[str] | None
    exclude_seen: bool | None


def _join_names(names: str | Iterable[str]) -> str:
    return format_id(names) if isinstance(names, str) else ",".join(names)


def _format_values(values: object) -> list[str]:
    if isinstance(values, Mapping):  # Its keys may be operators, such as $in.
        raise InvalidInputError(f"an attribute in a filter needs a value or a list, got the dict {values!r:.100}")
    return list(map(format_value, list_elements(values)))


def _format_by_attribute(values: object, format_value: Callable[[Any], Any]) -> dict[str, Any]:
    if not isinstance(values, Mapping):
        raise InvalidInputError(f"a filter or max_per_value must be a dict by attribute, got {values!r:.100}")
    return {format_id(name): format_value(value) for name, value in values.items()}


def _format_exclude_seen(value: object) -> bool:
    if isinstance(value, str | bytes):
        raise InvalidInputError(f"exclude_seen must be True or False, got {value!r:.100}")
    return bool(value)


_FORMATTERS: dict[str, Callable[[Any], Any]] = {
    "count": operator.index,
    "filter": lambda values: _format_by_attribute(values, _format_values),
    "exclude_filter": lambda values: _format_by_attribute(values, _format_values),
    "max_per_value": lambda limits: _format_by_attribute(limits, operator.index),
    "scenario": format_id,
    "sources": _join_names,
    "exclude_seen": _format_exclude_seen,
}


def format_options(
    count: int | None, options: Mapping[str, Any], keywords: type = RecommendationKeywords
) -> dict[str, Any]:
    """Return the JSON values of `count` and of `options`, whose names must be fields of `keywords`."""
    if unknown_names := options.keys() - keywords.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {min(unknown_names)!r}")
    return {name: _FORMATTERS[name](value) for name, value in {"count": count, **options}.items() if value is not None}

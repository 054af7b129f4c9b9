"""Converts the JSON values of a request's options, from HTTP or from Recommender, to the fields of a Request."""

from collections.abc import Callable, Mapping
from typing import Any

from coengage.retrieval.requests import parse_sources

# An option without a parser is its own field value.
_PARSERS: dict[str, Callable[[Any], Any]] = {"sources": parse_sources}


def parse_options(options: Mapping[str, Any]) -> dict[str, Any]:
    return {name: _PARSERS[name](value) if name in _PARSERS else value for name, value in options.items()}

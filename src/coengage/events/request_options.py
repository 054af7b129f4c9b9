"""The keyword options of the recommendation methods of the clients and of Recommender."""

from collections.abc import Iterable, Mapping
from typing import Any, TypedDict


class RecommendationKeywords(TypedDict, total=False):
    """Each is the HTTP parameter of the same name. None selects the default."""

    sources: str | Iterable[str] | None
    exclude_seen: bool | None


def _join_names(names: str | Iterable[str]) -> str:
    return names if isinstance(names, str) else ",".join(names)


_FORMATTERS: dict[str, Any] = {"sources": _join_names, "exclude_seen": bool}


def format_options(options: Mapping[str, Any], keywords: type = RecommendationKeywords) -> dict[str, Any]:
    """Return the JSON values of `options`, whose names must be fields of `keywords`."""
    if unknown_names := options.keys() - keywords.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {min(unknown_names)!r}")
    return {name: _FORMATTERS[name](value) for name, value in options.items() if value is not None}

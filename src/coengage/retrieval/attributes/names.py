"""Refuses a request that misspells an attribute's name, because it would silently restrict nothing or everything."""

from collections.abc import Iterable

from coengage.core.errors import InvalidInputError
from coengage.events.attributes import normalize_name
from coengage.live.id_map import read_node_id
from coengage.retrieval.attributes.store import Attributes
from coengage.retrieval.requests import Request


def check_attribute_names(attributes: Attributes, request: Request) -> None:
    """Raise InvalidInputError for an unknown name that differs from a known one only in case or separators."""
    terms = [term for option in request.list_terms() for term in option]
    positions = attributes.name_positions.values[: attributes.totals.attribute_count].tolist() if terms else []
    known_names = [read_node_id(attributes.terms, position) for position in positions]
    spellings = {normalize_name(name): name for name in known_names}
    for name in dict.fromkeys(term.partition(b":")[0].decode(errors="replace") for term in terms):
        if name not in known_names and (known_name := spellings.get(normalize_name(name))):
            raise InvalidInputError(f"no item has the attribute {name!r}; its saved spelling is {known_name!r}")


def find_name_errors(attributes: Attributes, requests: Iterable[Request]) -> dict[int, InvalidInputError]:
    """Return the errors of `check_attribute_names` by the index in `requests`."""
    errors = {}
    for row, request in enumerate(requests):
        try:
            check_attribute_names(attributes, request)
        except InvalidInputError as error:
            errors[row] = error.with_traceback(None)
    return errors

"""The options of the commands that request recommendations."""

from collections import defaultdict

import click

from coengage.cli.options import Callback


def _group_values(_context: object, _parameter: object, terms: tuple[str, ...]) -> dict[str, list[str]] | None:
    values = defaultdict(list)
    for name, colon, value in (term.partition(":") for term in terms):
        if not colon:
            raise click.BadParameter(f"expected an attribute and a colon before the value, got {name!r}")
        values[name].append(value)
    return values or None


def _parse_limits(context: object, parameter: object, terms: tuple[str, ...]) -> dict[str, int] | None:
    groups = _group_values(context, parameter, terms) or {}
    try:
        return {name: min(map(int, values)) for name, values in groups.items()} or None
    except ValueError:
        raise click.BadParameter(f"each limit must be an integer, got {list(terms)}") from None


def add_filter_options(callback: Callback) -> Callback:
    """Pass `callback` the keywords of FilterKeywords."""
    for name, metavar, parse, description in (
        ("--max-per-value", "ATTRIBUTE:LIMIT", _parse_limits, "The most candidates per value of the attribute."),
        ("--exclude-filter", "ATTRIBUTE:VALUE", _group_values, "A value that no candidate may have."),
        ("--filter", "ATTRIBUTE:VALUE", _group_values, "A candidate needs one listed value of each attribute."),
    ):
        option = click.option(name, metavar=metavar, multiple=True, callback=parse, help=f"{description} Repeatable.")
        callback = option(callback)
    return click.option("--scenario", help="The configured scenario that supplies defaults.")(callback)

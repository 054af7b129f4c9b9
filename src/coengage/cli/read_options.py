"""The options of the commands that read files of events or items."""

import functools
import warnings
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import click

from coengage.cli.options import Callback
from coengage.cli.output import format_cell
from coengage.events.read_options import OPTION_CHOICES, ItemReadOptions, ReadOptions
from coengage.events.schema import EVENT_FIELDS


def parse_event_type_map(_context: click.Context, _option: click.Parameter, pairs: tuple[str, ...]) -> dict[str, str]:
    event_type_map = {}
    for pair in pairs:
        source, _, target = pair.rpartition("=")
        if not source or not target:
            raise click.BadParameter(f"expected SOURCE=TYPE, such as VIEW=click, got {pair!r}")
        event_type_map[source] = target
    return event_type_map


def _create_option(flag: str, *names: str, **settings: Any) -> tuple[str, Callable[[Callback], Callback]]:
    """Return the option's name in Python, and its decorator."""
    return names[0] if names else flag.removeprefix("--").replace("-", "_"), click.option(flag, *names, **settings)


_OPTIONS = [
    *(
        _create_option(
            f"--{field.column_option.replace('_', '-')}",
            metavar="NAME",
            help=f"The column of {field.name}{'' if field.is_required else ', or - for none'}.",
        )
        for field in EVENT_FIELDS
    ),
    _create_option(
        "--event-type",
        "event_type_map",
        metavar="SOURCE=TYPE",
        multiple=True,
        callback=parse_event_type_map,
        help="Rename an event type, such as VIEW=click. Repeatable.",
    ),
    _create_option(
        "--timestamp-format",
        metavar="FORMAT",
        help="s, ms, us, ns or excel for numbers, or a strptime format such as '%d/%m/%Y %H:%M'.  [default: inferred]",
    ),
    _create_option("--attributes", metavar="NAMES", help="The columns to save: category,country.  [default: all]"),
    _create_option("--list-separator", metavar="TEXT", help="The text between the values in one cell, such as |."),
    _create_option("--skip-invalid-rows", is_flag=True, help="Read the valid rows, and count the others by cause."),
    _create_option(
        "--columns", metavar="NAMES", help="The columns of a file without a header: user_id,item_id,-,timestamp."
    ),
    _create_option(
        "--separator", metavar="TEXT", help="The text between values, such as :: or \\t.  [default: inferred]"
    ),
    _create_option(
        "--quoting",
        type=click.Choice(OPTION_CHOICES["quoting"]),
        help=r"""double: "a""b". backslash: "a\"b". escaped: a\tb, without quotes. none: all text is literal.""",
    ),
    _create_option(
        "--null-markers",
        metavar="TEXTS",
        help=r"Unquoted texts for a missing value, or '' for none.  [default: NA,NULL,\N,...]",
    ),
    _create_option(
        "--id-format",
        type=click.Choice(OPTION_CHOICES["id_format"]),
        help="text keeps IDs as written. number reads 12.0 and 1.2E+1 as 12.  [default: inferred]",
    ),
    _create_option("--table", metavar="NAME", help="The sheet of a workbook, or the file in a ZIP archive."),
]


def pass_read_options(
    callback: Callback, options_type: type[ReadOptions] = ReadOptions, **fixed_values: Any
) -> Callback:
    """Add the column and value options except those of `fixed_values`, and pass `callback` a `read_options`."""
    names = [name for name in options_type.list_names() if name not in fixed_values]

    @functools.wraps(callback)
    def call_with_read_options(**parameters: Any) -> None:
        warnings.showwarning = lambda message, *_: click.echo(f"Warning: {format_cell(message)}", err=True)
        values = {name: parameters.pop(name) for name in names}
        callback(read_options=options_type(**values, **fixed_values), **parameters)

    for name, add_option in reversed(_OPTIONS):
        if name in names:
            add_option(call_with_read_options)
    return call_with_read_options


def pass_item_options(callback: Callback) -> Callback:
    return pass_read_options(callback, ItemReadOptions)


def pass_item_id_options(callback: Callback) -> Callback:
    return pass_read_options(callback, ItemReadOptions, attributes=[], list_separator=None)


def print_attributes(column_sets: Iterable[Mapping[str, str]]) -> None:
    for columns in column_sets:
        names = [name for name in columns if name != "item_id"]
        click.echo(f"Columns: item_id from {columns['item_id']!r}, attributes {names}", err=True)


def print_columns(column_sets: Iterable[Mapping[str, str]]) -> None:
    for columns in column_sets:
        parts = [
            f"{field.name} from {columns[field.name]!r}" if field.name in columns else f"no {field.name}"
            for field in EVENT_FIELDS
            if field.name in columns or not field.is_sparse
        ]
        click.echo(f"Columns: {', '.join(parts)}", err=True)


def print_skipped_rows(skipped_counts: Mapping[str, int]) -> None:
    for cause, row_count in skipped_counts.items():
        click.echo(f"Skipped {row_count:,} rows: {cause}", err=True)

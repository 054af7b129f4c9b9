"""Options that several commands share."""

import dataclasses
import functools
import sys
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

import coengage
from coengage.events.read_options import ReadOptions

Callback = Callable[..., None]

json_option = click.option("--json", "as_json", is_flag=True, help="Print one JSON object.")
config_option = click.option(
    "--config", "config_path", type=click.Path(dir_okay=False, path_type=Path), help="The TOML configuration file."
)


def pass_client(callback: Callback) -> Callback:
    """Add the connection options, and pass `callback` a `client`."""

    @click.option(
        "--url",
        envvar="COENGAGE_URL",
        default="http://127.0.0.1:8400",
        show_default=True,
        show_envvar=True,
        help="A server's URL, or several separated by commas.",
    )
    @click.option("--api-key", envvar="COENGAGE_API_KEY", show_envvar=True, help="The API key.")
    @click.option(
        "--ca-file",
        envvar="COENGAGE_CA_FILE",
        type=click.Path(exists=True, dir_okay=False),
        show_envvar=True,
        help="PEM certificates to trust instead of the system's.",
    )
    @functools.wraps(callback)
    def call_with_client(url: str, api_key: str | None, ca_file: str | None, **parameters: Any) -> None:
        with coengage.Client(url.split(","), api_key=api_key, ca_file=ca_file) as client:
            callback(client=client, **parameters)

    return call_with_client


def parse_event_type_map(_context: click.Context, _option: click.Parameter, pairs: tuple[str, ...]) -> dict[str, str]:
    event_type_map = {}
    for pair in pairs:
        source, _, target = pair.rpartition("=")
        if not source or not target:
            raise click.BadParameter(f"expected SOURCE=TYPE, such as VIEW=click, got {pair!r}")
        event_type_map[source] = target
    return event_type_map


def pass_read_options(callback: Callback) -> Callback:
    """Add the column and value options, and pass `callback` a `read_options`."""

    @click.option("--user-column", metavar="NAME", help="The column of user IDs.  [default: user_id]")
    @click.option("--item-column", metavar="NAME", help="The column of item IDs.  [default: item_id]")
    @click.option("--event-type-column", metavar="NAME", help="The column of event types.  [default: event_type]")
    @click.option("--timestamp-column", metavar="NAME", help="The column of timestamps.  [default: timestamp]")
    @click.option(
        "--event-type",
        "event_type_map",
        metavar="SOURCE=TYPE",
        multiple=True,
        callback=parse_event_type_map,
        help="Rename an event type, such as VIEW=click. Repeatable.",
    )
    @click.option(
        "--timestamp-format",
        metavar="FORMAT",
        help="s, ms, us, ns or excel for numbers, or a strptime format such as '%d/%m/%Y %H:%M'.  [default: inferred]",
    )
    @functools.wraps(callback)
    def call_with_read_options(**parameters: Any) -> None:
        warnings.showwarning = lambda message, *_: click.echo(f"Warning: {message}", err=True)
        # PyArrow prints a traceback for a malformed row that is not UTF-8, before the reader reports that row.
        sys.unraisablehook = lambda _: None
        values = {field.name: parameters.pop(field.name) for field in dataclasses.fields(ReadOptions)}
        callback(read_options=ReadOptions(**values), **parameters)

    return call_with_read_options

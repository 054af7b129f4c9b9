"""Options that several commands share."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

import coengage
from coengage.core.errors import parse_local_path

Callback = Callable[..., None]


class LocalPath(click.Path):
    """A path that the command creates, and that can't be a URL."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        return parse_local_path(str(super().convert(value, param, ctx)))


json_option = click.option("--json", "as_json", is_flag=True, help="Print one JSON object.")
config_option = click.option(
    "--config", "config_path", type=click.Path(dir_okay=False, path_type=Path), help="The TOML configuration file."
)


def pass_client(callback: Callback, **client_options: Any) -> Callback:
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
        with coengage.Client(url.split(","), api_key=api_key, ca_file=ca_file, **client_options) as client:
            callback(client=client, **parameters)

    return call_with_client

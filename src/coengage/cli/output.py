"""Results on stdout, and progress on stderr."""

from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any

import click
import msgspec

if TYPE_CHECKING:
    from rich.progress import Progress


def print_json(value: object) -> None:
    click.echo(msgspec.json.encode(value))


def print_version(version: dict[str, Any], as_json: bool) -> None:
    if as_json:
        print_json(version)
    else:
        click.echo("Serving version {version}: {event_count:,} events, up to offset {log_offset}.".format_map(version))


def format_cell(value: object) -> str:
    """Escape control characters, so that an ID can't send commands to the terminal."""
    text = str(value)
    return text if text.isprintable() else repr(text)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    lines = [headers, *([format_cell(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        click.echo("  ".join(map(str.ljust, line, widths)).rstrip())


def create_progress() -> "Progress":
    # Importing rich takes 50 ms, which commands without a progress bar save.
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TaskProgressColumn, TextColumn, TimeElapsedColumn

    description_column = TextColumn("{task.description}", markup=False)
    console = Console(stderr=True)
    return Progress(
        description_column,
        BarColumn(),
        TaskProgressColumn(),
        TimeElapsedColumn(),
        console=console,
        transient=True,
        disable=not console.is_terminal,
        redirect_stdout=False,
    )

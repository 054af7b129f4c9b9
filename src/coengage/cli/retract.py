"""`coengage retract`."""

import datetime
from typing import Any

import click

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import format_cell, print_json, print_table
from coengage.client.blocking_client import Client


def _parse_time(_context: click.Context, _option: click.Parameter, text: str | None) -> int | None:
    if text is None:
        return None
    try:
        time = datetime.datetime.fromisoformat(text)
    except ValueError:
        raise click.BadParameter(f"expected a time such as 2027-01-31T14:30:00Z, got {text!r}") from None
    if time.tzinfo is None:
        raise click.BadParameter(f"{text!r} needs a time zone, such as Z or +01:00")
    return round(1000 * time.timestamp())


def _format_time(time_ms: int) -> str:
    return datetime.datetime.fromtimestamp(time_ms / 1000, datetime.UTC).isoformat(timespec="milliseconds")


def _format_options(events: dict[str, Any]) -> str:
    """Return the options of this command that select the range `events`."""
    words = []
    for name, value in events.items():
        words.append(f"--{name.replace('_', '-')}")
        if value is not True:
            words.append(_format_time(value) if name.endswith("_time") else str(value))
    return " ".join(words)


def _print_retractions(retractions: list[dict[str, Any]]) -> None:
    rows = (
        [
            row["offset"],
            _format_time(row["acknowledged_at"]),
            _format_options(row["events"]) + " --undo" * row["is_undo"],
        ]
        for row in retractions
    )
    print_table(["offset", "time", "options"], rows)


def _print_result(result: dict[str, Any], is_undo: bool) -> None:
    count = f"{'about ' * result['is_estimate']}{result['event_count']:,} saved events"
    examples = ", ".join(map(format_cell, result["example_item_ids"]))
    click.echo(f"The range has {count}{examples and f', with items such as {examples}'}.")
    if result["offset"] is None:
        click.echo("Nothing was changed.")
    else:
        action = "Undone" if is_undo else "Retracted"
        click.echo(f"{action} at offset {result['offset']}. A build starts now, and `coengage build` waits for it.")


@click.command()
@click.option("--first-offset", type=click.IntRange(0))
@click.option("--last-offset", type=click.IntRange(0), help="Inclusive.")
@click.option("--start-time", callback=_parse_time, metavar="TIME", help="Such as 2027-01-31T14:30:00Z.")
@click.option("--end-time", callback=_parse_time, metavar="TIME", help="Exclusive.")
@click.option("--backfill-only", is_flag=True, help="Leave the live events in the range unchanged.")
@click.option("--undo", is_flag=True, help="Count the range's events again, except those of deleted users.")
@click.option("--dry-run", is_flag=True, help="Only count the events.")
@click.option("--list", "is_listing", is_flag=True, help="Print the retractions so far.")
@pass_client
@json_option
def command(is_listing: bool, client: Client, as_json: bool, **options: Any) -> None:
    """Leave a range of the events saved so far out of the live state and of later versions.

    Times are those at which the cluster acknowledged the events, not their timestamps. An event stays if it has a
    copy outside the range. Hides and deletions in the range stay too.
    """
    if is_listing and any(options.values()):
        raise click.UsageError("--list takes no range, --undo or --dry-run")
    result = {"retractions": client.list_retractions()} if is_listing else client.retract_events(**options)
    if as_json:
        print_json(result)
    elif is_listing:
        _print_retractions(result["retractions"])
    else:
        _print_result(result, options["undo"])

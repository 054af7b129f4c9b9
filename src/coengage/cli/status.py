"""`coengage status`."""

import datetime
from typing import Any

import click

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import format_cell, print_json, print_table, print_version
from coengage.client.blocking_client import Client
from coengage.core.errors import UnavailableError

_MAX_FORECAST_DAYS = 3650


def require_version(client: Client) -> None:
    """Fail at once before the first version, where the client would retry until its timeout."""
    if client.get_status()["version"] is None:
        raise UnavailableError("no version is published yet: import events, then run `coengage build`")


def _print_history(status: dict[str, Any]) -> None:
    if not status["history_complete"]:
        click.echo(f"       INCOMPLETE: the events before offset {status['rows_read']['first_offset']} are being read")
    if status["retained_share"] < 1:
        click.echo(f"       the budget of {status['event_budget']:,} events retains {status['retained_share']:.1%}")
        for event_type, events in status["retained_events"].items():
            line = f"       {format_cell(event_type)}: {events['event_count']:,} events"
            if events["max_age_seconds"] is not None:
                median_days, max_days = events["median_age_seconds"] / 86400, events["max_age_seconds"] / 86400
                line += f", median age {median_days:.1f} days, oldest {max_days:.1f} days"
            click.echo(line)


def print_log_status(log: dict[str, Any]) -> None:
    if archive := log["archive"]:
        click.echo(f"Archive: {archive['row_count']:,} events in {archive['byte_count']:,} bytes")
    if (forecast := log["forecast"]) and (day_count := forecast["days_until_full"]) < _MAX_FORECAST_DAYS:
        click.echo(f"Log:   full in {day_count:,.0f} days, limited by {format_cell(forecast['limit'])}")
    if (erasure := log["erasure"]) and erasure["due_at"]:
        due_time = datetime.datetime.fromtimestamp(erasure["due_at"], datetime.UTC)
        click.echo(f"Pending deletions: {erasure['pending_deletion_count']:,}, the oldest due {due_time:%F %R} UTC")
    elif erasure and erasure["pending_deletion_count"]:  # The controller's next pass sets `due_at`.
        click.echo(f"Pending deletions: {erasure['pending_deletion_count']:,}, all since the controller's last pass")


def print_status(status: dict[str, Any]) -> None:
    if status["version"] is None:
        click.echo("No version is published yet.")
    else:
        print_version(status, as_json=False)
        age = datetime.timedelta(seconds=round(status["graph_age_seconds"]))
        size = f"{status['user_count']:,} users, {status['item_count']:,} items"
        click.echo(f"Graph: {size}, age {age}{', STALE' * status['stale']}")
        for event_type, event_count in status["ignored_event_counts"].items():
            click.echo(f"       without {event_count:,} events of the removed type {format_cell(event_type)}")
        if status["replicated_list_share"] is not None:
            click.echo(f"       {status['replicated_list_share']:.0%} of the item lists are on every server")
        if (memory := status["memory"]) and memory["limit"]:
            size_mib = (memory["table_bytes"] + memory["item_list_bytes"] + memory["unprunable_bytes"]) >> 20
            click.echo(f"       {size_mib:,} of {memory['limit'] >> 20:,} MiB per server")
        _print_history(status)
        click.echo(f"Pool:  {'DEGRADED' if status['pool_degraded'] else 'current'}")
    build = status["build"]
    progress = f", stage {build['stage']}, {build['progress']:.0%}" if build["state"] == "building" else ""
    click.echo(f"Build: {build['state']}{progress}")
    if failure := build["last_error"]:
        click.echo(f"The last build failed in stage {failure['stage']}: {format_cell(failure['cause'])}")
    if (follow := status["site"]["follow"]) and status["site"]["role"] == "follower":
        lag = "not yet current" if follow["lag_seconds"] is None else f"{follow['lag_seconds']:.1f} s behind"
        click.echo(f"Follower: {lag}, with all writes up to the primary's offset {follow['primary_offset']}")
    if status["log"]:
        print_log_status(status["log"])
    click.echo()
    for operation in ("reads", "writes", "builds"):
        cause = status[operation]["cause"]
        click.echo(f"{operation.title() + ':':8}{f'UNAVAILABLE ({format_cell(cause)})' if cause else 'available'}")
    for problem in status["problems"]:
        click.echo(f"Problem: {format_cell(problem)}")
    click.echo()
    columns = ["name", "role", "address", "state", "detail"]
    print_table(columns, ([node[column] for column in columns] for node in status["nodes"]))


@click.command()
@pass_client
@json_option
def command(client: Client, as_json: bool) -> None:
    """Print the served version, whether reads, writes and builds work, the problems and the nodes."""
    (print_json if as_json else print_status)(client.get_status())

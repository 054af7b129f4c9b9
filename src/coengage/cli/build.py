"""`coengage build`."""

from typing import Any

import click

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import create_progress, print_version
from coengage.client.blocking_client import Client


def describe_activity(status: dict[str, Any]) -> str:
    build = status["build"]
    if status["leader"] is None:
        return "waiting for a controller"
    if not any(node["role"] == "worker" and node["state"] == "up" for node in status["nodes"]):
        return "waiting for a worker"
    if build["state"] == "building":
        return build["stage"] or "starting"
    return "publishing" if build["state"] == "publishing" else ""


def run_build(client: Client) -> dict[str, Any]:
    """Build, with a line for each stage and a progress bar on stderr."""
    printed_activities: set[str] = set()  # Concurrent stages alternate in the status.

    def show_progress(status: dict[str, Any]) -> None:
        if activity := describe_activity(status):
            progress.update(task, description=activity, completed=status["build"]["progress"])
            if activity not in printed_activities:
                progress.console.out(f"{progress.tasks[0].elapsed:6.1f} s  {activity}", highlight=False)
                printed_activities.add(activity)

    with create_progress() as progress:
        task = progress.add_task("starting", total=1)
        return client.build(show_progress)


@click.command()
@pass_client
@json_option
def command(client: Client, as_json: bool) -> None:
    """Build now, and return when a version that holds all events saved so far is being served."""
    print_version(run_build(client), as_json)

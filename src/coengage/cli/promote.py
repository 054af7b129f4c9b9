"""`coengage promote`."""

import contextlib
import datetime
import time
from typing import Any

import click
import msgspec

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import format_cell, print_json
from coengage.client.blocking_client import Client
from coengage.core.errors import CoengageError, UnavailableError

_POLL_INTERVAL = 0.2
_OUTAGE_TIMEOUT = 60.0


def _describe_wait(status: dict[str, Any]) -> str | None:
    """Return None once the promotion has ended, or waits only for an old primary that is unreachable."""
    site, follow = status["site"], status["site"]["follow"]
    if site["role"] == "follower" and follow["phase"] != "promoting":
        raise CoengageError(
            f"the promotion was abandoned: {format_cell(follow['promotion_error'])}. Repeat it, or pass --force if the "
            "primary is lost"
        )
    if follow["phase"] == "promoted":
        return None
    if status["leader"] is None:
        return "a controller"
    if (status["version"] or 0) < site["min_version"] and status["newest_offset"]:
        return "a version above those of the old primary"
    if follow["phase"] == "promoting":
        return "the primary's last writes"
    return None if follow["error"] else "the old primary's servers"


def _wait_for_promotion(client: Client) -> dict[str, Any]:
    reported_wait, answered_at = None, time.monotonic()
    while time.monotonic() - answered_at < _OUTAGE_TIMEOUT:
        with contextlib.suppress(UnavailableError):
            status, answered_at = client.get_status(), time.monotonic()
            if (wait := _describe_wait(status)) is None:
                return status
            if wait != reported_wait:
                click.echo(f"Waiting for {(reported_wait := wait)}", err=True)
        time.sleep(_POLL_INTERVAL)
    raise UnavailableError("the follower does not answer. Its promotion continues: repeat the command to wait for it")


def _list_warnings(follow: dict[str, Any]) -> list[str]:
    warnings = []
    if follow["is_forced"] and (follow["has_missing_writes"] or follow["phase"] != "promoted"):
        copied_until = datetime.datetime.fromtimestamp(follow["copied_until"] or 0, datetime.UTC)
        warnings.append(
            f"the events, hides and deletions that the old primary acknowledged after {copied_until:%F %T} UTC, "
            f"above its offset {follow['primary_offset']}, may be missing"
        )
    if follow["phase"] != "promoted":
        warnings.append(
            f"the old primary has not confirmed the promotion: {format_cell(follow['error'])}. This cluster keeps "
            "asking it, and its status lists a problem until then"
        )
    if names := follow["unreachable_servers"]:
        warnings.append(f"these servers of the old primary are unreachable: {format_cell(', '.join(names))}")
    return warnings


@click.command()
@click.option("--force", is_flag=True, help="Don't wait for a primary that is lost. Its last writes may be missing.")
@pass_client
@json_option
def command(force: bool, client: Client, as_json: bool) -> None:
    """Make the follower at --url the primary.

    The old primary then refuses writes and reads, and names this URL. Repeat an interrupted command to wait again.
    """
    url = click.get_current_context().params["url"].split(",")[0].strip()
    client.send_request("POST", "/v1/promote", msgspec.json.encode({"url": url, "force": force}))
    status = _wait_for_promotion(client)
    for warning in _list_warnings(follow := status["site"]["follow"]):
        click.echo(f"Warning: {warning}", err=True)
    if as_json:
        print_json({"version": status["version"], **follow})
    else:
        click.echo(f"This cluster is now the primary, with version {status['version']}.")

"""`coengage export-user`."""

from collections.abc import Iterator
from typing import Any

import click
import msgspec

from coengage.cli.directives import IdListCommand
from coengage.cli.options import json_option, pass_client
from coengage.cli.output import print_json
from coengage.client.blocking_client import Client
from coengage.events.id_text import format_id

_IDENTITY_FIELDS = ("item_id", "event_type", "timestamp")


def fetch_events(client: Client, user_id: str) -> Iterator[dict[str, Any]]:
    """Yield the first saved copy of each event."""
    offset, seen_keys = 0, set()
    while offset is not None:
        body = msgspec.json.encode({"user_id": user_id, "after_offset": offset})
        page = msgspec.json.decode(client.send_request("POST", "/v1/users/export", body))
        for event in page["events"]:
            if (key := tuple(event[name] for name in _IDENTITY_FIELDS)) not in seen_keys:
                seen_keys.add(key)
                yield event
        offset = page["next_offset"]


@click.command(cls=IdListCommand)
@click.argument("user_id")
@pass_client
@json_option
def command(user_id: str, client: Client, as_json: bool) -> None:
    """Print all of a user's saved events as JSON Lines, in the order in which they were saved.

    Archived events are included, and deleted ones are not. This needs an admin key.
    """
    events = fetch_events(client, format_id(user_id))
    if as_json:
        print_json({"user_id": user_id, "events": list(events)})
    else:
        for event in events:
            print_json(event)

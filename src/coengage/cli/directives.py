"""`coengage hide`, `coengage unhide` and `coengage delete-user`."""

import click

from coengage.api.client import Client
from coengage.cli.options import json_option, pass_client
from coengage.cli.output import print_json

METHODS = {"hide": Client.hide_items, "unhide": Client.unhide_items, "delete-user": Client.delete_users}


@click.command()
@click.argument("ids", metavar="ID...", nargs=-1, required=True)
@pass_client
@json_option
def command(ids: tuple[str, ...], client: Client, as_json: bool) -> None:
    """Change all responses within a second, durably and without a build.

    `hide` removes items, and `unhide` serves them again. `delete-user` also removes the users' events from later
    versions and from the log, which can't be undone. Put `--` before IDs that start with a hyphen.
    """
    result = METHODS[str(click.get_current_context().info_name)](client, ids)
    if as_json:
        print_json(result)
    else:
        click.echo(f"Saved at offset {result.offset}.")

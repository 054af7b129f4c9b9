"""`coengage hide`, `coengage unhide` and `coengage delete-user`."""

import re

import click

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import print_json
from coengage.client.blocking_client import Client

METHODS = {"hide": Client.hide_items, "unhide": Client.unhide_items, "delete-user": Client.delete_users}


class IdListCommand(click.Command):
    """Parses negative numbers as IDs. A mistyped option stays an error, because a deletion can't be undone."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        if "--" not in args and (numbers := [argument for argument in args if re.fullmatch(r"-\d+", argument)]):
            args = [*(argument for argument in args if argument not in numbers), "--", *numbers]
        return super().parse_args(ctx, args)


@click.command(cls=IdListCommand)
@click.argument("ids", metavar="ID...", nargs=-1, required=True)
@pass_client
@json_option
def command(ids: tuple[str, ...], client: Client, as_json: bool) -> None:
    """Change all responses within a second, durably and without a build.

    `hide` removes items, and `unhide` serves them again. `delete-user` also removes the users' events from later
    versions and from the log, which can't be undone. Put `--` before IDs that look like options.
    """
    result = METHODS[str(click.get_current_context().info_name)](client, ids)
    if as_json:
        print_json(result)
    else:
        click.echo(f"Saved at offset {result.offset}.")

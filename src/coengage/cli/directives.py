"""`coengage delete-user`, and what the other commands that take IDs share with it."""

import itertools
import re

import click

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import print_json
from coengage.client.blocking_client import Client
from coengage.core.results import Acknowledgement


class IdListCommand(click.Command):
    """Parses negative numbers as IDs. A mistyped option stays an error, because a deletion can't be undone."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        options = [option for option in self.params if isinstance(option, click.Option) and not option.is_flag]
        numbers: list[str] = []
        others: list[str] = []
        for argument in (iterator := iter(args)):
            (numbers if re.fullmatch(r"-\d+", argument) else others).append(argument)
            if any(argument in option.opts for option in options):
                others += itertools.islice(iterator, 1)  # The option's value.
        return super().parse_args(ctx, [*others, "--", *numbers] if numbers and "--" not in args else args)


def print_acknowledgement(result: Acknowledgement, as_json: bool) -> None:
    if as_json:
        print_json(result)
    else:
        click.echo(f"Saved at offset {result.offset}: {result.accepted:,} ID{'s' * (result.accepted != 1)}.")


@click.command(cls=IdListCommand)
@click.argument("ids", metavar="ID...", nargs=-1, required=True)
@pass_client
@json_option
def command(ids: tuple[str, ...], client: Client, as_json: bool) -> None:
    """Remove users from all responses within a second, and their events from later versions and from the log.

    This can't be undone. Put `--` before IDs that look like options.
    """
    print_acknowledgement(client.delete_users(ids), as_json)

"""The `coengage` command."""

import importlib
import os
import signal
import sys
from typing import NoReturn

import click

from coengage.core.errors import CoengageError

# Command name: (module in coengage.cli, summary). Only the invoked command's module is imported.
COMMANDS = {
    "demo": ("demo", "Run a local cluster with generated data and live traffic."),
    "up": ("up", "Run a cluster on this machine."),
    "init": ("init", "Write the configuration and secrets of a cluster that spans machines."),
    "node": ("node", "Run one node of a cluster that spans machines."),
    "import": ("import_events", "Save events from files, as backfill."),
    "import-items": ("import_items", "Set items' attributes from files."),
    "consume": ("consume", "Save the JSON events of a Kafka topic."),
    "build": ("build", "Build and publish a version that holds all saved events."),
    "recommend": ("recommend", "Print a user's candidates."),
    "recommend-all": ("recommend_all", "Write every user's candidates as Parquet."),
    "status": ("status", "Print the version, the build and the nodes."),
    "remove-node": ("remove_node", "Stop listing a node that won't return."),
    "rollback": ("rollback", "Republish the previous version."),
    "publish": ("held_graph", "Publish the graph that is held back."),
    "discard": ("held_graph", "Discard the graph that is held back."),
    "retract": ("retract", "Leave a range of saved events out of all responses."),
    "hide": ("hide", "Remove items from all responses."),
    "unhide": ("hide", "Serve hidden items again."),
    "list-hidden": ("list_hidden", "Print the hidden items."),
    "get-item": ("get_item", "Print an item's attributes."),
    "delete-user": ("directives", "Delete users and their events."),
    "export-user": ("export_user", "Print all of a user's saved events."),
    "export": ("export", "Write edges, records, embeddings and codes as Parquet."),
    "backup": ("backup", "Copy the event log to a directory or S3."),
    "restore": ("restore", "Load a backup into a new cluster."),
    "promote": ("promote", "Make a follower the primary."),
    "storage": ("storage", "Add, remove or replace a storage node."),
    "recover": ("recover", "Give up a storage node that the cluster waits for."),
    "declare": ("declare", "Declare that a data directory was moved or copied."),
    "evaluate": ("evaluate", "Measure recall and NDCG without a cluster."),
    "generate": ("generate", "Write a synthetic event log."),
    "plan": ("plan", "Estimate the machines and disk that a workload needs."),
}


class LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        return importlib.import_module(f"coengage.cli.{COMMANDS[cmd_name][0]}").command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, summary) for name, (_, summary) in COMMANDS.items()])


@click.group(cls=LazyGroup, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 120})
@click.version_option(package_name="coengage")
def group() -> None:
    """Candidate retrieval from a precomputed co-engagement graph."""


def exit_with_error(message: str, exit_code: int) -> NoReturn:
    click.echo(f"Error: {' '.join(message.splitlines())}", err=True)
    sys.exit(exit_code)


def main() -> None:
    # No command uses BLAS threads, and starting one per core costs seconds of CPU on a large machine.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if sys.argv[1:2] == ["node"] and "server" in sys.argv:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])  # A reload must wait until the server has started.
    if sys.argv[1:2] == ["node"] and ("server" in sys.argv or "storage" in sys.argv):
        importlib.import_module("coengage.core.heap").configure_allocators()  # It needs glibc.
    try:
        sys.exit(group.main(prog_name="coengage", standalone_mode=False))
    except click.exceptions.NoArgsIsHelpError as error:
        error.show()
        sys.exit(error.exit_code)
    except click.ClickException as error:
        exit_with_error(error.format_message(), error.exit_code)
    except click.Abort:
        exit_with_error("interrupted", 130)
    except (CoengageError, OSError) as error:
        exit_with_error(str(error), 1)

"""The `backup` command."""

import asyncio
from pathlib import Path

import click

from coengage.cli.options import config_option, json_option
from coengage.cli.output import create_progress, print_json
from coengage.config import Config, load_config
from coengage.log.backup import back_up_log

data_directory_option = click.option(
    "--data-directory",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="The directory of a running `coengage up`.",
)


def load_cluster_config(data_directory: Path | None, config_path: Path | None) -> Config:
    """Return a configuration with the storage nodes' addresses and credentials."""
    if (data_directory is None) == (config_path is None):
        raise click.UsageError("pass either --data-directory of `coengage up`, or --config with a node's configuration")
    # A stopped cluster's ports may belong to another cluster by now.
    if data_directory and not (data_directory / "cluster.json").exists():
        raise click.UsageError(f"no cluster is running in {data_directory}: start it with `coengage up`")
    return load_config(data_directory / "config" / "controller-0.toml" if data_directory else config_path)


@click.command()
@click.argument("destination")
@data_directory_option
@config_option
@json_option
def command(destination: str, data_directory: Path | None, config_path: Path | None, as_json: bool) -> None:
    """Copy a running cluster's event log to DESTINATION, a directory or an s3:// URL.

    A later backup to the same DESTINATION replaces the earlier one, and copies only what changed.
    """
    config = load_cluster_config(data_directory, config_path)
    with create_progress() as progress:
        task = progress.add_task("Copying the log")
        manifest = asyncio.run(
            back_up_log(config, destination, lambda size, total: progress.update(task, completed=size, total=total))
        )
    byte_count = sum(segment.size for segment in manifest.segments)
    if as_json:
        print_json({"offset": manifest.offset, "byte_count": byte_count})
    else:
        click.echo(f"The backup holds the log up to offset {manifest.offset}, in {byte_count:,} bytes.")

"""`coengage recommend-all`."""

import functools
from typing import Any

import click
import pyarrow.compute as pc
import pyarrow.parquet as pq

from coengage.build.export import list_user_files, read_node_ids
from coengage.cli.export import download_file, fetch_manifest
from coengage.cli.options import json_option, pass_client
from coengage.cli.output import create_progress, print_json
from coengage.cli.output_location import stage_output
from coengage.cli.request_options import add_filter_options
from coengage.client.blocking_client import Client
from coengage.core.result_tables import CHUNK_ROW_COUNT, RECOMMENDATION_SCHEMA
from coengage.retrieval.requests import DEFAULT_COUNT, MAX_COUNT

TIMEOUT_SECONDS = 120.0  # The concurrent responses share it. They take about 10 MB, or 25 MB with MAX_COUNT.


@click.command()
@click.argument("output_path")
@click.option(
    "--count", type=click.IntRange(1, MAX_COUNT), show_default=str(DEFAULT_COUNT), help="Candidates per user."
)
@click.option("--sources", help="Comma-separated u2i2i, u2u2i and fallback.  [default: all]")
@click.option("--include-deleted", is_flag=True, help="Run even if users were deleted since the build, and list them.")
@add_filter_options
@json_option
@functools.partial(pass_client, timeout=TIMEOUT_SECONDS)
def command(
    client: Client, output_path: str, count: int | None, include_deleted: bool, as_json: bool, **options: Any
) -> None:
    """Write the candidates of every user of the current version to a Parquet file, or replace it.

    OUTPUT_PATH is a local path or an s3:// URL.
    """
    manifest = fetch_manifest(client, include_deleted)
    files, chunk_size = list_user_files(manifest), CHUNK_ROW_COUNT // (count or DEFAULT_COUNT)
    user_count = row_count = 0
    versions: set[int] = set()
    flag_counts = {"stale": 0, "pool_degraded": 0}
    with stage_output(output_path, is_file=True) as staged_path, create_progress() as progress:
        # All downloads come first, because a long run can outlast the version's files.
        for file in progress.track(files, description="download"):
            download_file(client, staged_path.parent, file)
        task = progress.add_task("recommend", total=manifest.user_count)
        # Without the Arrow schema, readers get strings instead of dictionaries.
        with pq.ParquetWriter(staged_path, RECOMMENDATION_SCHEMA, store_schema=False) as writer:
            for file in files:
                user_ids = read_node_ids(staged_path.parent / file.name)
                for start in range(0, len(user_ids), chunk_size):
                    chunk_ids = user_ids[start : start + chunk_size].to_pylist()
                    table = client.recommend_table(chunk_ids, count, **options)
                    writer.write_table(table)
                    versions.update(table["version"].unique().to_pylist())
                    for name in flag_counts:
                        flag_counts[name] += pc.sum(table[name], min_count=0).as_py()
                    user_count, row_count = user_count + len(chunk_ids), row_count + len(table)
                    progress.update(task, completed=user_count)
    for name in filter(flag_counts.get, flag_counts):
        click.echo(f"Warning: {flag_counts[name]:,} of {row_count:,} rows have {name}=true.", err=True)
    if as_json:
        flags = {name: bool(flag_count) for name, flag_count in flag_counts.items()}
        print_json({"user_count": user_count, "row_count": row_count, "versions": sorted(versions)} | flags)
    else:
        click.echo(f"Wrote {row_count:,} candidates for {user_count:,} users to {output_path}.")

"""`coengage generate`"""

import fnmatch
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import click
import pyarrow.parquet as pq
from pyarrow import fs

from coengage.cli.options import json_option
from coengage.cli.output import create_progress, print_json
from coengage.cli.output_location import list_output_names
from coengage.core.errors import InvalidInputError
from coengage.core.resources import read_core_count
from coengage.evaluation.synthetic import LOG_DURATION_MS, MIN_NODE_COUNT, Population
from coengage.events.readers.paths import resolve_location
from coengage.events.timestamps import get_time_ms


@click.command(context_settings={"show_default": True})
@click.option("--output-directory", required=True, metavar="DIRECTORY", help="A directory or an s3:// URL.")
@click.option("--nodes", "node_count", required=True, type=click.IntRange(MIN_NODE_COUNT), help="Users plus items.")
@click.option("--seed", default=Population.seed, type=click.IntRange(0, 2**20))
@click.option("--user-share", default=Population.user_share, type=click.FloatRange(0.2, 0.9))
@click.option("--string-ids", is_flag=True, help='Write IDs such as "user-7" instead of integers.')
@click.option("--outliers/--no-outliers", default=True, help="Include the viral item and the bots.")
@click.option(
    "--part",
    nargs=2,
    default=(1, 1),
    type=click.IntRange(1),
    metavar="I N",
    help="Write part I of N only. All parts can share a directory.",
)
@json_option
def command(output_directory: str, part: tuple[int, int], as_json: bool, **population_options: Any) -> None:
    """Write a synthetic log of yesterday's events as Parquet files, with 16 events per node.

    Several machines can write their parts to the same directory.
    """
    population = Population(**population_options)
    end_time_ms = get_time_ms() // LOG_DURATION_MS * LOG_DURATION_MS
    if part[0] > part[1]:
        raise InvalidInputError(f"--part I N needs I <= N, got {part[0]} {part[1]}")
    names = [f"events-{chunk:05}.parquet" for chunk in range(population.chunk_count)]
    chunks = range(part[0] - 1, population.chunk_count, part[1])
    other_part_names = set(names).difference(names[chunk] for chunk in chunks)
    if set(fnmatch.filter(list_output_names(output_directory), "events-*.parquet")) - other_part_names:
        raise InvalidInputError(f"--output-directory {output_directory} already holds a generated log")
    filesystem, directory = resolve_location(output_directory)
    if isinstance(filesystem, fs.LocalFileSystem):
        filesystem.create_dir(directory)

    def write_chunk(chunk: int) -> int:
        events = population.generate_chunk(chunk, end_time_ms)
        path = f"{directory}/{names[chunk]}"
        pq.write_table(events, path, filesystem=filesystem, compression="zstd", use_dictionary=["event_type"])
        return len(events)

    with create_progress() as progress, ThreadPoolExecutor(read_core_count()) as pool:
        event_count = sum(progress.track(pool.map(write_chunk, chunks), len(chunks), description="Generating"))
    summary = {"event_count": event_count, "user_count": population.user_count, "item_count": population.item_count}
    if as_json:
        print_json(summary)
    else:
        click.echo("Wrote {event_count:,} events of {user_count:,} users and {item_count:,} items.".format(**summary))

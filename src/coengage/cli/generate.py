"""`coengage generate`."""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import pyarrow.parquet as pq

from coengage.api.synthetic import MAX_NODE_COUNT, MIN_NODE_COUNT, SyntheticLog
from coengage.cli.options import json_option
from coengage.cli.output import create_progress, print_json


def _parse_part(_context: click.Context, _parameter: click.Parameter, value: str) -> slice:
    match = re.fullmatch(r"(\d+)/(\d+)", value)
    if match is None or int(match[1]) >= int(match[2]):
        raise click.BadParameter(f"expected I/N with 0 <= I < N, such as 0/4, got {value!r}")
    return slice(int(match[1]), None, int(match[2]))


def _write_chunk(log: SyntheticLog, index: int, path: Path) -> int:
    events = log.generate_chunk(index)
    temporary_path = path.with_name(f".{path.stem}.tmp")
    pq.write_table(events, temporary_path, compression="zstd", use_dictionary=["event_type"])
    temporary_path.replace(path)
    return events.num_rows


@click.command()
@click.option("--output-directory", required=True, type=click.Path(file_okay=False, path_type=Path))
@click.option("--nodes", required=True, type=click.IntRange(MIN_NODE_COUNT, MAX_NODE_COUNT), help="Users plus items.")
@click.option("--events-per-node", default=16.0, type=click.FloatRange(2, 1000), show_default=True)
@click.option("--seed", default=0, type=click.IntRange(0), show_default=True)
@click.option("--string-ids", is_flag=True, help='Write IDs such as "user-7" instead of integers.')
@click.option("--part", default="0/1", callback=_parse_part, metavar="I/N", help="Write only share I of N, from 0.")
@json_option
def command(
    output_directory: Path, nodes: int, events_per_node: float, seed: int, string_ids: bool, part: slice, as_json: bool
) -> None:
    """Write a synthetic log of the previous UTC day, with realistic skew, as Parquet files."""
    log = SyntheticLog(nodes, seed, string_ids, events_per_node)
    paths = [output_directory / f"events-{index:06d}.parquet" for index in range(log.chunk_count)]
    if set(output_directory.glob("events-*.parquet")) - set(paths):
        raise click.UsageError(f"{output_directory} contains files of a larger log; use an empty directory")
    output_directory.mkdir(parents=True, exist_ok=True)
    indexes = range(log.chunk_count)[part]
    with ThreadPoolExecutor(min(os.cpu_count() or 1, 8)) as pool, create_progress() as progress:
        row_counts = pool.map(lambda index: _write_chunk(log, index, paths[index]), indexes)
        event_count = sum(progress.track(row_counts, len(indexes), description="Generating"))
    if as_json:
        print_json({"event_count": event_count, "user_count": log.user_count, "item_count": log.item_count})
    else:
        click.echo(f"Wrote {event_count:,} events to {output_directory}")

"""Each feature's time through HTTP, the client and the command line, on a small and a large input."""

import gzip
import http.client
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import msgspec
import polars as pl
import pyarrow.parquet as pq

from coengage import Client
from coengage.cli.local_cluster.supervisor import LocalClusterOptions, run_local_cluster
from coengage.evaluation.synthetic import Population
from coengage.events.decoding import ARROW_MEDIA_TYPE, JSON_MEDIA_TYPE, encode_events
from coengage.events.timestamps import get_time_ms

POPULATION = Population(node_count=20_000, string_ids=True)


def print_duration(name, function, repeat_count, row_count=None):
    durations = []
    for _ in range(repeat_count):
        started_at = time.monotonic()
        function()
        durations.append(1000 * (time.monotonic() - started_at))
    median = statistics.median(durations)
    rate = f"  {1000 * row_count / median:,.0f} rows/s" if row_count else ""
    print(f"{name:42} {median:8.1f} ms ({min(durations):.1f} to {max(durations):.1f}){rate}", flush=True)


def run_command(url, *arguments):
    subprocess.run([sys.executable, "-m", "coengage", *arguments, "--url", url], check=True, stdout=subprocess.DEVNULL)


def measure_calls(client, port):
    connection = http.client.HTTPConnection("127.0.0.1", port)

    def send(target, body=None, content_type=JSON_MEDIA_TYPE):
        content = body if body is None or isinstance(body, bytes) else msgspec.json.encode(body)
        connection.request("POST" if body else "GET", target, content, {"Content-Type": content_type})
        response = connection.getresponse()
        assert response.status == 200
        return msgspec.json.decode(response.read())

    url = f"http://127.0.0.1:{port}"
    ids = [f"user-{index}" for index in range(10_000)]
    table = POPULATION.generate_live_events(100_000, get_time_ms(), 1000, seed=0)
    records = table.to_pylist()
    for name, function, repeat_count in [
        ("status, HTTP", lambda: send("/v1/status"), 50),
        ("status, client", client.get_status, 50),
        ("status, CLI", lambda: run_command(url, "status"), 3),
        ("recommend, HTTP", lambda: send("/v1/recommendations?user_id=user-9"), 200),
        ("recommend, client", lambda: client.recommend("user-9"), 200),
        ("recommend, CLI", lambda: run_command(url, "recommend", "user-9"), 3),
        ("explain, client", lambda: client.explain("user-9"), 20),
        ("1,000 users, HTTP", lambda: send("/v1/recommendations/batch", {"user_ids": ids[:1000]}), 5),
        ("1,000 users, client", lambda: client.recommend_batch(ids[:1000]), 5),
        ("10,000 users, client", lambda: client.recommend_batch(ids), 3),
        ("1 event, HTTP", lambda: send("/v1/events", records[:1]), 50),
        ("1 event, client", lambda: client.send_events(records[:1]), 50),
        ("100,000 dicts, HTTP", lambda: send("/v1/events", records), 5),
        ("100,000 dicts, client", lambda: client.send_events(records), 5),
        ("100,000 Arrow rows, HTTP", lambda: send("/v1/events", encode_events(table), ARROW_MEDIA_TYPE), 5),
        ("100,000 Arrow rows, client", lambda: client.send_events(table), 5),
        ("hide 1, HTTP", lambda: send("/v1/items/hide", {"item_ids": ids[:1]}), 20),
        ("hide 1, client", lambda: client.hide_items(ids[:1]), 20),
        ("hide 1, CLI", lambda: run_command(url, "hide", ids[0]), 3),
        ("unhide 10,000, HTTP", lambda: send("/v1/items/unhide", {"item_ids": ids}), 3),
        ("unhide 10,000, client", lambda: client.unhide_items(ids), 3),
        ("unhide 10,000, CLI", lambda: run_command(url, "unhide", *ids), 3),
    ]:
        print_duration(name, function, repeat_count)


def measure_imports(endpoints, directory, event_count):
    table = POPULATION.generate_live_events(event_count, get_time_ms(), 86_400_000, seed=0)
    frame = pl.from_arrow(table)
    pq.write_table(table, directory / "events.parquet")
    frame[:1].write_csv(directory / "one.csv")
    frame.write_csv(directory / "events.csv")
    frame.write_ndjson(directory / "events.jsonl")
    frame.cast({"timestamp": pl.Datetime("ms")}).write_csv(directory / "dates.csv", datetime_format="%d %b %Y %H:%M:%S")
    (directory / "events.csv.gz").write_bytes(gzip.compress((directory / "events.csv").read_bytes(), 1))

    def measure_import(name, file_count, server_count, row_count):
        arguments = [",".join(endpoints[:server_count]), "import", *[directory / name] * file_count]
        description = f"import {file_count} x {name}, {server_count} URL"
        print_duration(description, lambda: run_command(*arguments), 3, file_count * row_count)

    measure_import("one.csv", 1, 1, 1)
    for name in ("events.parquet", "events.csv", "events.csv.gz", "dates.csv", "events.jsonl"):
        measure_import(name, 1, 1, event_count)
    for server_count in (1, len(endpoints)):
        measure_import("events.parquet", 4, server_count, event_count)


@click.command(context_settings={"show_default": True})
@click.option("--port", default=8400, help="The first port of the temporary cluster.")
@click.option("--events", "event_count", default=2_000_000, help="Events per imported file.")
def main(port, event_count):
    with (
        tempfile.TemporaryDirectory() as directory,
        run_local_cluster(LocalClusterOptions(Path(directory, "data"), port)) as cluster,
        Client(cluster.endpoints) as client,
    ):
        client.send_events(POPULATION.generate_chunk(0, get_time_ms()), backfill=True)
        client.build()
        measure_calls(client, port)
        measure_imports(cluster.endpoints, Path(directory), event_count)


if __name__ == "__main__":
    main()

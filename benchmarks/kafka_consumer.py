"""Events per CPU-second of one `coengage consume` process, between librdkafka's mock cluster and a local cluster."""

import subprocess
import tempfile
from pathlib import Path

import click
import msgspec
import psutil

from coengage.evaluation.synthetic import MIXED_TRAFFIC, Population
from coengage.events.timestamps import get_time_ms
from tests.support.cluster import COMMAND, LocalCluster
from tests.support.kafka import MockKafka
from tests.support.waiting import wait_until

BURST_MESSAGES = 100_000  # The mock cluster retains all of these.


def consume_burst(kafka, population, seed, invalid_percent):
    events = population.generate_live_events(BURST_MESSAGES, get_time_ms(), 1000, seed, MIXED_TRAFFIC).to_pylist()
    values = [b"{" if row % 100 < invalid_percent else msgspec.json.encode(event) for row, event in enumerate(events)]
    expected_count = kafka.count_committed_messages() + len(values)
    kafka.produce_messages(values)
    wait_until(lambda: kafka.count_committed_messages() == expected_count, "the commit")
    return len(values)


@click.command(help=__doc__)
@click.option("--runs", "run_count", default=3)
@click.option("--bursts", "burst_count", default=10, help=f"Per run, of {BURST_MESSAGES:,} messages each.")
@click.option("--invalid-percent", default=0, help="The share of malformed messages, which are skipped.")
def main(run_count, burst_count, invalid_percent):
    population = Population(200_000)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), shards=1, replicas=1, storage_nodes=1, workers=1) as cluster,
        MockKafka() as kafka,
    ):
        options = ["--skip-invalid-rows"] if invalid_percent else []
        consumer = subprocess.Popen([*COMMAND, "consume", kafka.url, "--url", cluster.url, *options])
        try:
            process = psutil.Process(consumer.pid)
            consume_burst(kafka, population, 0, invalid_percent)  # The warm-up.
            for run in range(1, run_count + 1):
                initial_seconds = sum(process.cpu_times()[:2])
                seeds = range(run * burst_count, (run + 1) * burst_count)
                message_count = sum(consume_burst(kafka, population, seed, invalid_percent) for seed in seeds)
                cpu_seconds = sum(process.cpu_times()[:2]) - initial_seconds
                print(f"{message_count:,} messages: {message_count / cpu_seconds:,.0f} per CPU-second")
        finally:
            consumer.terminate()
            consumer.wait()


if __name__ == "__main__":
    main()

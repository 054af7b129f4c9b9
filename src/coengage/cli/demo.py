"""`coengage demo`."""

import contextlib
import itertools
import tempfile
import time
from pathlib import Path

import click

from coengage.cli.build import run_build
from coengage.cli.local_cluster.layout import PORT_COUNT, LocalClusterOptions
from coengage.cli.local_cluster.supervisor import run_local_cluster
from coengage.cli.recommend import print_recommendations
from coengage.cli.up import interrupt_on_signals
from coengage.client.blocking_client import Client
from coengage.core.errors import UnavailableError
from coengage.evaluation.synthetic import Population
from coengage.events.timestamps import get_time_ms

POPULATION = Population(node_count=10_000, string_ids=True)
EXAMPLE_USER = "user-1000"
TRAFFIC_INTERVAL_MS = 200
EVENTS_PER_INTERVAL = 40


def send_live_traffic(client: Client) -> None:
    for seed in itertools.count():
        events = POPULATION.generate_live_events(EVENTS_PER_INTERVAL, get_time_ms(), TRAFFIC_INTERVAL_MS, seed)
        try:
            client.send_events(events.to_pylist())
            for user_id in events["user_id"].to_pylist()[::2]:
                client.recommend(user_id)
        except UnavailableError as error:  # The user may be killing nodes to watch the recovery.
            click.echo(error, err=True)
        time.sleep(TRAFFIC_INTERVAL_MS / 1000)


@click.command()
@click.option(
    "--port",
    default=LocalClusterOptions.port,
    type=click.IntRange(1, 65536 - PORT_COUNT),
    show_default=True,
    help="The cluster's first port.",
)
@click.option("--exit", "should_exit", is_flag=True, help="Stop after printing the recommendations.")
def command(port: int, should_exit: bool) -> None:
    """Run a temporary cluster with generated data and live traffic, until Ctrl-C."""
    interrupt_on_signals()
    click.echo("Starting a local cluster. The first run also installs etcd and compiles the kernels.", err=True)
    with (
        contextlib.suppress(KeyboardInterrupt),
        tempfile.TemporaryDirectory(prefix="coengage-demo-") as directory,
        run_local_cluster(LocalClusterOptions(Path(directory), port)) as cluster,
        Client(cluster.endpoints) as client,
    ):
        saved = client.send_events(POPULATION.generate_chunk(0, get_time_ms()), backfill=True)
        click.echo(f"Saved {saved.accepted:,} generated events. Building the graph.", err=True)
        run_build(client)
        click.echo(f"\nCandidates for {EXAMPLE_USER}")
        print_recommendations(client.recommend(EXAMPLE_USER, count=10))
        url = cluster.endpoints[0]
        click.echo(f"\nStatus page: {url}/\nTry: curl '{url}/v1/recommendations?user_id={EXAMPLE_USER}&count=10'")
        if not should_exit:
            click.echo("Sending live traffic. Press Ctrl-C to stop the cluster and delete its data.", err=True)
            send_live_traffic(client)

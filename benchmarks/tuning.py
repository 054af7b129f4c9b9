"""Time builds that tune, on a new cluster with the defaults of `coengage up`, until the version is served."""

import os
import tempfile
import time
from pathlib import Path

import click

from coengage import Client
from tests.support.cluster import LocalCluster, run_cli

WORKER_COUNT = 2
NODES_PER_MILLION_EVENTS = 62_500


def measure_build(cluster):
    with Client(cluster.endpoints) as client:
        start_time = time.monotonic()
        event_count = client.build()["event_count"]
        seconds, stages = time.monotonic() - start_time, client.get_status()["build"]["stages"]
    durations = {stage["name"]: round(stage["seconds"], 1) for stage in stages if stage["name"].startswith("tune-")}
    assert durations, "the build did not tune"
    print(f"{event_count} events: {seconds:.1f} s, tuning {sum(durations.values()):.1f} s {durations}", flush=True)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--log", type=click.Path(exists=True), show_default="1M generated events", help="Events to import.")
@click.option("--seed", default=0, help="Of the generated events.")
@click.option("--runs", default=3)
def main(log, seed, runs):
    config = {"node": {"threads": max(len(os.sched_getaffinity(0)) // WORKER_COUNT, 1)}}
    with tempfile.TemporaryDirectory() as directory:
        if log is None:
            log = Path(directory) / "log"
            options = f"--nodes={NODES_PER_MILLION_EVENTS}", f"--seed={seed}"
            run_cli("generate", "--output-directory", log, *options).check_returncode()
        for run in range(runs):
            (cluster_directory := Path(directory) / f"cluster-{run}").mkdir()
            with LocalCluster(cluster_directory, config) as cluster:
                cluster.run_command("import", log)
                measure_build(cluster)


if __name__ == "__main__":
    main()

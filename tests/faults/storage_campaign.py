"""Checks the guarantees under power cuts, upgrades and storage faults. This needs root.

Additional writes make etcd fill a log file in about a minute, and give it a database of tens of megabytes.
"""

import asyncio
import contextlib
import functools
import itertools
import json
import os
import random
import re
import tempfile
import time
from collections import Counter
from pathlib import Path

import click
import uvloop

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient, Put
from tests.faults.campaign import NODE_COUNTS, create_isolated_deployment, report_history
from tests.faults.cluster_faults import STORAGE_GROUP_FAULTS, restart_from_old_majority
from tests.faults.disk_faults import (
    DISK_FAULTS,
    REPLICATED_DISK_FAULTS,
    crash_in_window,
    create_disk,
    cut_cluster_power,
    window_counts,
)
from tests.faults.process_faults import overwrite_open_files, restore_old_disk
from tests.faults.scenario import RECOVERY_TIMEOUT, Step, run_scenario, wait_for_members
from tests.faults.workload import Workload

REPLICATED_FAULTS = (
    *REPLICATED_DISK_FAULTS,
    *(restore_old_disk, overwrite_open_files, *STORAGE_GROUP_FAULTS),
)
DURATIONS = (1, 4, 8)
WARMUP_SECONDS = 150
_WRITER_COUNT, _KEYS_PER_WRITER = 4, 250
_WRITE_INTERVAL = 0.05
_VALUE_BYTES, _PADDING_BYTES = 2000, 20_000


@contextlib.asynccontextmanager
async def write_filler(config, revisions):
    """Write to etcd directly, and record the last acknowledged revision of each key in `revisions`."""

    async def write_keys(writer_index):
        padding = [Put("/padding", bytes(_PADDING_BYTES))]  # The unused branch is only in the log.
        for index in itertools.count():
            put = Put(f"/filler/{writer_index}/{index % _KEYS_PER_WRITER}", index.to_bytes(_VALUE_BYTES))
            with contextlib.suppress(UnavailableError):
                revisions[put.key] = (await etcd.txn([], [put], padding, idempotent=True)).revision
            await asyncio.sleep(_WRITE_INTERVAL)

    async with EtcdClient(config, config.cluster.storage_nodes) as etcd, asyncio.TaskGroup() as tasks:
        writers = [tasks.create_task(write_keys(index)) for index in range(_WRITER_COUNT)]
        yield
        for writer in writers:
            writer.cancel()


class FillerWorkload(Workload):
    def __init__(self, revisions, *arguments):
        super().__init__(*arguments)
        self._revisions = revisions

    @contextlib.asynccontextmanager
    async def run_clients(self):
        async with super().run_clients(), write_filler(self._config, self._revisions):
            yield


async def compare_members(deployment, revisions):
    """Require equal keys, values and revisions in all members, including each acknowledged write of `revisions`."""
    expected_revisions, actual_revisions = dict(revisions), {}
    boundaries = ["\0", *(f"/filler/{index}" for index in range(_WRITER_COUNT + 1)), "\0"]
    for start, end in itertools.pairwise(boundaries):
        first = None
        for node in deployment.get_nodes("storage"):
            async with EtcdClient(node.config, [node.config.node.address]) as member:
                revision = first.revision if first else 0
                result = await member.range(start, end=end, revision=revision, timeout=RECOVERY_TIMEOUT)
            first = first or result
            assert result.items == first.items, f"{node.name} differs from key {start!r} on, at {revision=}"
        actual_revisions |= {item.key: item.mod_revision for item in first.items}
    lost_keys = [key for key, revision in expected_revisions.items() if actual_revisions.get(key, 0) < revision]
    assert not lost_keys, f"etcd lost acknowledged writes: {lost_keys=}"


def add_comparison(fault, revisions):
    @functools.wraps(fault)
    @contextlib.asynccontextmanager
    async def run_fault(node, generator):
        async with fault(node, generator):
            yield
        await asyncio.wait_for(wait_for_members(node.deployment.get_nodes("storage")), RECOVERY_TIMEOUT)
        await compare_members(node.deployment, revisions)

    return run_fault


def wait_for_full_log_files(_node, _generator):
    return contextlib.nullcontext()


@contextlib.asynccontextmanager
async def upgrade_stopped_cluster(node, _generator):
    await asyncio.gather(*(peer.terminate_process() for peer in node.deployment.nodes))
    for peer in node.deployment.nodes:
        peer.environment = None
        peer.start_process()
    yield


@contextlib.asynccontextmanager
async def upgrade_between_crashes(node, generator):
    async with cut_cluster_power(node, generator):
        for peer in node.deployment.nodes:
            peer.environment = None
    async with crash_in_window(node, generator, "conversion"):
        yield


UPGRADES = {"full-stop": upgrade_stopped_cluster, "crash": upgrade_between_crashes}


def generate_faults(deployment, pattern, generator):
    storage_count = len(deployment.get_nodes("storage"))
    faults = DISK_FAULTS + (REPLICATED_FAULTS if storage_count > 1 else ())
    if not deployment.get_nodes("server"):
        faults = [fault for fault in faults if fault not in STORAGE_GROUP_FAULTS]
    if storage_count > 3:  # This fault needs a majority of two.
        faults = [fault for fault in faults if fault is not restart_from_old_majority]
    while True:
        yield from (fault for fault in generator.sample(faults, len(faults)) if re.search(pattern, fault.__name__))


async def run_storage_nodes(deployment, steps, generator, revisions):
    async with deployment.run_nodes(), write_filler(deployment.nodes[0].config, revisions):
        for step in steps:
            click.echo(f"{time.strftime('%T')} {step.describe_faults()}", err=True)
            [(fault, node)] = step.faults
            async with fault(node, generator):
                await asyncio.sleep(step.duration)


@click.command(help=__doc__)
@click.option(
    "--output-directory", type=click.Path(path_type=Path), default=tempfile.mkdtemp, help="An empty directory."
)
@click.option("--fault-count", default=21, show_default=True)
@click.option("--fault-pattern", default="", help="A regular expression that selects the faults, such as 'transfer'.")
@click.option("--storage-nodes", "storage_count", default=3, show_default=True)
@click.option(
    "--upgrade",
    type=(click.Choice(list(UPGRADES)), click.Path(exists=True, resolve_path=True)),
    help="Start with the release in this src directory, and upgrade before the first fault.",
)
@click.option("--etcd-only", "is_etcd_only", is_flag=True, help="Run only storage nodes, and check only etcd's keys.")
@click.option("--seed", default=0)
def main(output_directory, fault_count, fault_pattern, storage_count, upgrade, is_etcd_only, seed):
    output_directory.mkdir(parents=True, exist_ok=True)
    click.echo(f"The history and node logs are in {output_directory}", err=True)
    deployment = create_isolated_deployment(output_directory, "flag", NODE_COUNTS | {"storage": storage_count})
    storage_nodes, generator, revisions = deployment.get_nodes("storage"), random.Random(seed), {}
    for node in storage_nodes:
        create_disk(node)
    if is_etcd_only:
        deployment.nodes = storage_nodes
    faults = list(itertools.islice(generate_faults(deployment, fault_pattern, generator), fault_count))
    if upgrade:
        faults.insert(0, UPGRADES[upgrade[0]])
        for node in deployment.nodes:
            node.environment = os.environ | {"PYTHONPATH": upgrade[1]}
    steps = [Step([(wait_for_full_log_files, storage_nodes[0])], WARMUP_SECONDS)]
    steps += [
        Step([(add_comparison(fault, revisions), generator.choice(storage_nodes))], generator.choice(DURATIONS))
        for fault in faults
    ]
    history_path = output_directory / "history.jsonl.gz"
    if is_etcd_only:
        uvloop.run(run_storage_nodes(deployment, steps, generator, revisions))
    else:
        uvloop.run(run_scenario(deployment, steps, history_path, seed, functools.partial(FillerWorkload, revisions)))
    click.echo(json.dumps({"restarts": Counter(deployment.restarted_names), "windows": window_counts}))
    if not is_etcd_only:
        report_history(history_path, ["failover", "shard_isolation", "write_order"])  # These need other faults.


if __name__ == "__main__":
    main()

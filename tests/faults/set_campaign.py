"""Checks the guarantees while the storage set goes from 1 node to 3, 5 and 3, and then every host is replaced.

Each change has a crash, a pause or an old disk at a random stage, and its command is interrupted once.
"""

import asyncio
import contextlib
import functools
import itertools
import json
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import click
import uvloop

from coengage.cli.node_files import override_config, write_config
from coengage.config import load_config, parse_config, read_config_values
from coengage.core.directory_owner import read_owner
from coengage.roles.storage.etcd_disk import EtcdDisk
from tests.faults.campaign import report_history
from tests.faults.checker import WRITE_KINDS
from tests.faults.deployment import Deployment
from tests.faults.history import read_history, select_successes
from tests.faults.periods import SETTLING_SECONDS
from tests.faults.process_faults import kill_node, pause_node, restore_snapshot, save_snapshot
from tests.faults.scenario import RECOVERY_TIMEOUT, Step, inject_recoverable_step, inject_separately, run_scenario
from tests.support.cluster import COMMAND
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until_async

FAULTS = (kill_node, pause_node, restore_snapshot)
VERBS = (*["add"] * 4, *["remove"] * 2, *["replace"] * 3)
FAULT_FREE_SECONDS = 10
OPTIONAL_CHECKS = ("failover", "shard_isolation", "write_order")  # These need other faults.


class Change(NamedTuple):
    verb: str
    fault: object = None
    target: str = "remaining"  # Or "joining", or "leaving".
    stage: str = "copying"  # The fault follows the first record with this stage or a later one.
    duration: float = 1


def create_deployment(directory, first_port, storage_count=1):
    hosts = {"storage": [f"127.0.0.{10 + index}" for index in range(storage_count)]}
    hosts |= {"servers": ["127.0.0.1"] * 2, "controllers": ["127.0.0.1"], "workers": ["127.0.0.1"]}
    return Deployment(directory, hosts, first_port)


def generate_changes(generator, has_faults):
    """A set of one or two nodes tolerates no fault, so then only the joining node gets one."""
    for index, verb in enumerate(VERBS):
        targets = {"add": ["joining"], "remove": ["leaving"], "replace": ["joining", "leaving"]}[verb]
        target = generator.choice(targets + ["remaining"] * (index > 1))
        fault = generator.choice(FAULTS) if has_faults else None
        stage = generator.choice(["copying", "switching", "settling"])
        yield Change(verb, fault, target, stage, generator.choice([1, 4, 12]))


async def start_command(deployment, arguments):
    options = "--json", "--config", deployment.config_directory / "cluster.toml"
    return await asyncio.create_subprocess_exec(*COMMAND, "storage", *arguments, *options, stdout=subprocess.PIPE)


async def complete_command(deployment, arguments, generator):
    """Interrupt the command once. Then repeat it, also while a fault makes the storage nodes refuse it."""
    process = await start_command(deployment, arguments)
    try:
        await asyncio.sleep(generator.uniform(1, 5))
        while True:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
            process = await start_command(deployment, arguments)
            output, _ = await process.communicate()
            if process.returncode == 0:
                return json.loads(output)
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()


async def wait_for_stage(node, previous_record, stage):
    stages = ["copying", "switching", "settling"]
    while True:
        record = EtcdDisk(node.config).record
        has_passed = record.set_version > previous_record.set_version
        if has_passed or (record.change and stages.index(record.change.stage) >= stages.index(stage)):
            return
        await asyncio.sleep(0.02)


async def has_joined(node):
    return read_owner(node.data_directory) is not None


async def wait_for_erasure(node):
    while any(node.data_directory.glob("files/*/*")) or any(node.data_directory.glob("etcd/*/wal")):
        await asyncio.sleep(0.2)


@contextlib.asynccontextmanager
async def change_storage(change, joining, oldest, generator):
    deployment = oldest.deployment
    leaving = None if change.verb == "add" else oldest
    remaining = [node for node in deployment.get_nodes("storage") if node not in (leaving, joining)]
    target = {"joining": joining, "leaving": leaving, "remaining": generator.choice(remaining)}[change.target]
    if change.fault is restore_snapshot:
        await save_snapshot(target, generator)
    arguments = [change.verb, *([leaving.name] if leaving else []), *([joining.config.node.address] if joining else [])]
    click.echo(f"{time.strftime('%T')} {' '.join(arguments)}: {describe_change(change)} {target.name}", err=True)
    record = EtcdDisk(remaining[0].config).record
    async with asyncio.timeout(2 * RECOVERY_TIMEOUT), asyncio.TaskGroup() as tasks:
        command = tasks.create_task(complete_command(deployment, arguments, generator))
        if change.fault:
            await wait_for_stage(remaining[0], record, change.stage)
            await asyncio.sleep(generator.choice([0, generator.random()]))
            async with change.fault(target, generator):
                await asyncio.sleep(change.duration)
        expected_addresses = [node.config.node.address for node in (*remaining, joining) if node]
        assert (await command)["storage_nodes"] == expected_addresses
        if leaving:
            await wait_for_erasure(leaving)
            leaving.kill_process()
            deployment.nodes.remove(leaving)
    yield {"change": f"{describe_change(change)}, to {len(expected_addresses)} nodes"}


def describe_change(change):
    if not change.fault:
        return change.verb
    return f"{change.verb}, {change.fault.__name__} of a {change.target} node at {change.stage} for {change.duration} s"


async def inject_changes(deployment, changes, recorder, generator):
    first_host_number = 10 + len(deployment.get_nodes("storage"))
    for host_number, change in enumerate(changes, first_host_number):
        oldest, joining = deployment.get_nodes("storage")[0], None
        if change.verb != "remove":
            joining = await deployment.add_storage_node(f"127.0.0.{host_number}")
            await wait_until_async(
                functools.partial(has_joined, joining), f"the start of {joining.name}", RECOVERY_TIMEOUT
            )
        fault = functools.wraps(change_storage)(functools.partial(change_storage, change, joining))
        await inject_recoverable_step(deployment, Step([(fault, oldest)], 0), recorder, generator)
        await asyncio.sleep(SETTLING_SECONDS + 1)
    addresses = load_config(deployment.config_directory / "cluster.toml").cluster.storage_nodes
    if set(addresses).isdisjoint(deployment.config.cluster.storage_nodes.configured):
        await restart_with_old_files(deployment, addresses, recorder, generator)
    else:
        await asyncio.sleep(SETTLING_SECONDS + FAULT_FREE_SECONDS)


async def restart_with_old_files(deployment, addresses, recorder, generator):
    """A server finds the set by its disk. The workers, whose disks the scenario erases last, need the new list."""
    step = Step([(kill_node, deployment.get_nodes("server")[0])], 1)
    await inject_separately(deployment, [step], recorder, generator)
    for worker in deployment.get_nodes("worker"):
        config = parse_config(read_config_values(worker.config_path))
        write_config(worker.config_path, override_config(config, cluster={"storage_nodes": addresses}))


def run_changes(deployment, changes, history_path, seed, **options):
    uvloop.run(run_scenario(deployment, changes, history_path, seed, inject_steps=inject_changes, **options))


def measure_changes(history):
    """Return each change's duration, its longest time without an acknowledgement, and the library's failed calls."""
    times = sorted(write.end for write in select_successes(history, *WRITE_KINDS))
    failures = [call.start for call in history if call.client == "library" and call.result is None]
    return [
        {
            "change": fault.result["change"],
            "seconds": round(fault.end - fault.start, 1),
            "write_gap_seconds": round(
                max(end - start for start, end in itertools.pairwise(times) if start < fault.end and end > fault.start),
                1,
            ),
            "failed_calls": sum(fault.start < start < fault.end for start in failures),
        }
        for fault in select_successes(history, "fault")
        if "change" in fault.result
    ]


@click.command(help=__doc__)
@click.option(
    "--output-directory", type=click.Path(path_type=Path), default=tempfile.mkdtemp, help="An empty directory."
)
@click.option("--faults/--no-faults", "has_faults", default=True)
@click.option("--max-stall-seconds", default=0, help="Accept stalls of a shared machine up to this length.")
@click.option("--seed", default=0)
def main(output_directory, has_faults, max_stall_seconds, seed):
    output_directory.mkdir(parents=True, exist_ok=True)
    click.echo(f"The history and node logs are in {output_directory}", err=True)
    history_path, changes = (
        output_directory / "history.jsonl.gz",
        list(generate_changes(random.Random(seed), has_faults)),
    )
    with reserve_ports() as first_port:
        deployment = create_deployment(output_directory, first_port)
        run_changes(deployment, changes, history_path, seed, max_stall_seconds=max_stall_seconds)
    for measurement in measure_changes(read_history(history_path)):
        click.echo(json.dumps(measurement))
    report_history(history_path, OPTIONAL_CHECKS)


if __name__ == "__main__":
    main()

"""Checks the guarantees under faults: `python -m tests.faults.campaign --help`."""

import asyncio
import itertools
import json
import math
import random
import re
import sys
import tempfile
from collections import Counter
from pathlib import Path

import click
import uvloop

from coengage.config import parse_config
from coengage.roles.server.runtime.pacing import BUSY_RESPONSE_RATE
from coengage.roles.storage.etcd_binary import find_etcd
from tests.faults.backlogs import generate_backlog_steps
from tests.faults.checker import READ_KINDS, count_overlaps, get_statuses
from tests.faults.cluster_faults import (
    SERVER_GROUP_FAULTS,
    STORAGE_GROUP_FAULTS,
    kill_shard,
    start_server_alone,
    start_server_without_controllers,
    stop_shard,
)
from tests.faults.dataset import CONFIGS
from tests.faults.deployment import Deployment
from tests.faults.flood import FloodWorkload
from tests.faults.history import read_history, select_successes
from tests.faults.host_faults import (
    HOST_FAULTS,
    ZONE_FAULTS,
    fill_disk,
    get_host,
    isolate_nodes,
    partition_node,
    start_with_clock_ahead,
    start_with_clock_behind,
)
from tests.faults.overlap import inject_overlapping
from tests.faults.process_faults import (
    PROCESS_FAULTS,
    delete_open_files,
    erase_disk,
    kill_ingest_process,
    kill_node,
    overwrite_open_files,
    pause_ingest_process,
    pause_node,
    slow_node,
    truncate_open_files,
)
from tests.faults.scenario import Step, inject_separately, inject_sequentially, run_scenario
from tests.faults.swaps import force_swaps, generate_swap_steps, inject_during_swaps
from tests.faults.verdicts import check_history, list_failures
from tests.faults.workload import BusyWorkload, RollbackWorkload, Workload, record_workload
from tests.faults.wraps import RING_BYTES, WrapWorkload
from tests.faults.write_paths import ImportWorkload, WriteIdWorkload

NODE_COUNTS = {"storage": 3, "servers": 4, "controllers": 2, "workers": 3}
SERVER_ZONES = "abacbc"  # An assignment to two shards by name alone would put one in a single zone.
ROLES = ("storage", "server", "controller", "worker")
FAULTS = PROCESS_FAULTS + HOST_FAULTS
FILE_FAULTS = (overwrite_open_files, truncate_open_files, delete_open_files)
INGEST_FAULTS = {kill_node: kill_ingest_process, pause_node: pause_ingest_process}  # By the fault that they follow.
DURATIONS = (1, 4, 8, 12, 18)  # Around the 5 s lease and the 15 s staleness limit.
STORAGE_DURATIONS = (*DURATIONS, 10, 10.5, 11, 27)  # Around the exclusion of an absent node.
ZONE_DURATIONS = (8, 30)  # Before and after the eviction of its servers.


def create_isolated_deployment(directory, config_name, node_counts=NODE_COUNTS, shard_count=None, has_zones=False):
    hosts = map(get_host, itertools.count())
    hosts_by_option = {option: list(itertools.islice(hosts, count)) for option, count in node_counts.items()}
    for option, option_hosts in hosts_by_option.items() if has_zones else ():
        zones = itertools.cycle(SERVER_ZONES if option == "servers" else "abc")
        option_hosts[:] = [f"{host}@{zone}" for host, zone in zip(option_hosts, zones, strict=False)]
    settings = CONFIGS[config_name] | {"node": {"threads": 2}}
    if shard_count:
        settings["serving"] = settings["serving"] | {"shards": shard_count}
    deployment = Deployment(directory.resolve(), hosts_by_option, 8400, config_name, settings)
    find_etcd(deployment.config)  # The isolated nodes can't download it.
    isolate_nodes(deployment.nodes)
    return deployment


def generate_steps(deployment, generator):
    """Repeatedly shuffle every fault of every role, pairs of faults, and outages of a majority or a whole role."""

    def choose_node(role):
        return generator.choice(deployment.get_nodes(role))

    while True:
        groups = [[(fault, choose_node(role))] for fault in FAULTS for role in ROLES]
        groups += [
            [(generator.choice(FAULTS), choose_node(role)) for role in pair]
            for pair in itertools.combinations(ROLES, 2)
        ]
        for fault in (kill_node, pause_node, partition_node, fill_disk):
            groups.append([(fault, node) for node in generator.sample(deployment.get_nodes("storage"), 2)])
        groups += [[(fault, choose_node(role))] for fault in FILE_FAULTS for role in ("storage", "server", "worker")]
        groups += [[(fault, node) for node in deployment.get_nodes("server")] for fault in FILE_FAULTS]
        for fault in (kill_node, pause_node, erase_disk):
            groups.append([(fault, node) for node in generator.sample(deployment.get_nodes("worker"), 2)])
        for fault in (start_with_clock_ahead, start_with_clock_behind):  # One of them becomes the leader.
            groups.append([(fault, node) for node in deployment.get_nodes("controller")])
        groups.append([(kill_node, node) for node in deployment.nodes])
        groups.append([(erase_disk, node) for node in deployment.nodes if node.role != "storage"])
        groups += [[(fault, choose_node("storage"))] for fault in STORAGE_GROUP_FAULTS]
        groups += [[(fault, choose_node("server"))] for fault in SERVER_GROUP_FAULTS]
        for faults in generator.sample(groups, len(groups)):
            durations = STORAGE_DURATIONS if all(node.role == "storage" for _, node in faults) else DURATIONS
            step = Step(faults, generator.choice(durations), during_switch=generator.random() < 0.4)
            yield step
            fault, node = faults[0]
            if fault is start_server_alone:  # Another entry in `groups` would change the steps of every seed.
                yield step._replace(faults=[(start_server_without_controllers, node)])
            if fault is kill_shard and deployment.config.serving.shards > 1:
                yield step._replace(faults=[(stop_shard, node)])
            if fault is pause_node:
                yield step._replace(faults=[(slow_node, node)])
            if fault in INGEST_FAULTS and node.role == "server":
                yield step._replace(faults=[(INGEST_FAULTS[fault], node)])


def generate_zone_steps(deployment, generator):
    cases = list(itertools.product(ZONE_FAULTS, "abc", ZONE_DURATIONS))
    while True:
        for fault, zone, duration in generator.sample(cases, len(cases)):
            yield Step([(fault, node) for node in deployment.get_zone_nodes(zone)], duration, generator.random() < 0.4)


def compute_ingest_gaps(history):
    """Return the longest time between the library's acknowledgements, for each type of single fault and role."""
    times = [write.end for write in select_successes(history, "batch") if write.client == "library"]
    gaps = {}
    for fault in (faults := select_successes(history, "fault")):
        if "," not in fault.key and not count_overlaps(fault, faults):
            name = fault.key.rpartition("-")[0]
            overlapping = [
                end - start for start, end in itertools.pairwise(times) if fault.start < (start + end) / 2 < fault.end
            ]
            gaps[name] = round(max([gaps.get(name, 0), *overlapping]), 2)
    return dict(sorted(gaps.items()))


def summarize_failover(history):
    """Summarize the library's reads from each kill, pause or slowdown of one server until that server has recovered."""
    faults = [
        fault
        for fault in select_successes(history, "fault")
        if re.fullmatch(r"(kill|pause|slow)_node server-\d+", fault.key)
    ]
    latencies = sorted(
        read.result["latency"] if read.result else math.inf
        for read in history
        if read.client == "library"
        and read.kind != "batch"
        and any(fault.start < read.start < fault.end for fault in faults)
    )
    p99_seconds = latencies[len(latencies) * 99 // 100] if latencies else None
    return {"requests": len(latencies), "failed": latencies.count(math.inf), "p99_seconds": p99_seconds}


def compute_busy_share(history):
    """Return the share of the seconds in which a server answered reads that had more than BUSY_RESPONSE_RATE."""
    response_counts = Counter()
    for read in select_successes(history, *READ_KINDS):
        if read.endpoint:
            response_counts[read.endpoint, int(read.end)] += read.response_count
    return round(sum(count > BUSY_RESPONSE_RATE for count in response_counts.values()) / len(response_counts), 2)


def report_verdicts(history, verdicts, optional_names=(), **figures):
    """Print a JSON summary, and fail with each check that has a violation or no case."""
    violations = {name: verdict.violations for name, verdict in verdicts.items() if verdict.violations}
    summary = {
        "operations": len(history),
        "versions": len({status.result["version"] for status in get_statuses(history)}),
        "checked": {name: verdict.checked_count for name, verdict in verdicts.items()},
        "violations": {name: len(operations) for name, operations in violations.items()},
    }
    click.echo(json.dumps(summary | figures))
    if failures := list_failures(history, verdicts, optional_names):
        raise click.ClickException("\n".join(failures))


def report_history(history_path, optional_names=()):
    history = read_history(history_path)
    faults = select_successes(history, "fault")
    report_verdicts(
        history,
        check_history(history),
        optional_names,
        faults=len(faults),
        overlapping_faults=sum(count_overlaps(fault, faults) > 0 for fault in faults),
        faults_during_switch=sum(fault.result["during_switch"] for fault in faults),
        replicated_list_shares=sorted(
            {round(status.result["replicated_list_share"], 1) for status in get_statuses(history)}
        ),
        busy_share=compute_busy_share(history),
        ingest_gap_seconds=compute_ingest_gaps(history),
        server_failover=summarize_failover(history),
    )


async def run_until_eof(workload):
    async with workload:
        click.echo("Inject faults now. Close stdin once the cluster is healthy again.", err=True)
        await asyncio.to_thread(sys.stdin.read)


@click.command()
@click.option(
    "--output-directory", type=click.Path(path_type=Path), default=tempfile.mkdtemp, help="An empty directory."
)
@click.option("--fault-count", default=256, show_default=True)
@click.option(
    "--fault-pattern", default="", help="A regular expression that selects the faults, such as 'clock.*server'."
)
@click.option("--config", "config_name", type=click.Choice(list(CONFIGS)), default="flag", show_default=True)
@click.option("--busy", "is_busy", is_flag=True, help="Add 2,400 requests/s per server.")
@click.option("--rollbacks", "has_rollbacks", is_flag=True, help="Roll back three times after each build.")
@click.option("--write-ids", "has_write_ids", is_flag=True, help="Send live events three times, with a write ID.")
@click.option("--imports", "has_imports", is_flag=True, help="With --config archive, import batches on the workers.")
@click.option("--swaps", "has_swaps", is_flag=True, help="Swap each version in by halves, and time the faults by that.")
@click.option("--zones", "has_zones", is_flag=True, help="Spread the nodes over three zones, and fail whole zones.")
@click.option("--wraps", "has_wraps", is_flag=True, help="Overwrite chosen users' events in small rings.")
@click.option("--backlogs", "has_backlogs", is_flag=True, help="Delay the servers' events, as the only kind of fault.")
@click.option("--servers", "server_count", default=NODE_COUNTS["servers"], show_default=True)
@click.option("--shards", "shard_count", default=2, show_default=True)
@click.option("--overlap", "has_overlap", is_flag=True, help="Start each fault while earlier ones last.")
@click.option("--separate", "is_separate", is_flag=True, help="Without --overlap, leave 8 s after each recovery.")
@click.option("--optional-check", "optional_names", multiple=True, help="A check for which the faults give no case.")
@click.option("--max-stall-seconds", default=0.0, help="Accept failures this short without a fault, on a busy machine.")
@click.option("--seed", default=0)
@click.option(
    "--urls", help="Only load these servers of a new cluster that has the settings in tests/faults/dataset.py."
)
@click.option("--api-key", envvar="COENGAGE_API_KEY", help="The admin key for --urls.")
def main(
    output_directory,
    fault_count,
    fault_pattern,
    config_name,
    is_busy,
    has_rollbacks,
    has_write_ids,
    has_imports,
    has_swaps,
    has_zones,
    has_wraps,
    has_backlogs,
    server_count,
    shard_count,
    has_overlap,
    is_separate,
    optional_names,
    max_stall_seconds,
    seed,
    urls,
    api_key,
):
    """Record clients while a local cluster fails, and check their history. This needs root (see host_faults.py)."""
    output_directory.mkdir(parents=True, exist_ok=True)
    click.echo(f"The history and node logs are in {output_directory}", err=True)
    history_path = output_directory / "history.jsonl.gz"
    options = {BusyWorkload: is_busy, FloodWorkload: config_name == "small_memory", WrapWorkload: has_wraps}
    options |= {RollbackWorkload: has_rollbacks, WriteIdWorkload: has_write_ids, ImportWorkload: has_imports}
    create_workload = type("Load", (*filter(options.get, options), Workload), {})
    if urls:
        config = parse_config(CONFIGS[config_name])
        uvloop.run(
            run_until_eof(record_workload(urls.split(","), api_key, history_path, config, seed, create_workload))
        )
    else:
        node_counts = NODE_COUNTS | {"servers": server_count}
        deployment = create_isolated_deployment(output_directory, config_name, node_counts, shard_count, has_zones)
        generate = generate_swap_steps if has_swaps else generate_zone_steps if has_zones else generate_steps
        if has_wraps:
            deployment.patch_servers(RING_BYTES=RING_BYTES)
        if has_backlogs:
            deployment.patch_servers(HAS_BACKLOGS=True)
            generate = generate_backlog_steps
        steps = generate(deployment, random.Random(seed))
        steps = itertools.islice(
            (step for step in steps if re.search(fault_pattern, step.describe_faults())), fault_count
        )
        inject_steps = inject_overlapping if has_overlap else inject_separately if is_separate else inject_sequentially
        if has_swaps:
            force_swaps(deployment)
            inject_steps = inject_steps if has_backlogs else inject_during_swaps
        uvloop.run(
            run_scenario(deployment, steps, history_path, seed, create_workload, inject_steps, max_stall_seconds)
        )
    report_history(history_path, optional_names)


if __name__ == "__main__":
    main()

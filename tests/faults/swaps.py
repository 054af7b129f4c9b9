"""Injects faults in each phase of a swap by halves, into a server of either half or into all nodes of another role."""

import asyncio
import contextlib
import itertools
import tomllib
from collections.abc import Callable
from typing import NamedTuple

import tomli_w

from coengage import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.publication.store import SnapshotReader
from tests.faults.host_faults import ZONE_FAULTS, partition_node
from tests.faults.periods import SETTLING_SECONDS
from tests.faults.process_faults import kill_node, pause_node, slow_node
from tests.faults.recorder import REQUEST_TIMEOUT
from tests.faults.scenario import RECOVERY_TIMEOUT, Step, inject_recoverable_step

_PHASES = ("download", "first_unload", "first_load", "switch", "second_unload", "second_load")
_DURATIONS = (4, 8, 18)  # Around the 5 s lease and the 15 s that a switch waits for a slow server.
_FAULT_FREE_SECONDS = 30  # Longer than a build and its swap.


class SwapStep(NamedTuple):
    fault: Callable
    target: str  # "first_half", "second_half", "controllers", "storage", or a half's name and "_zone".
    phase: str
    duration: float

    def describe_faults(self):
        return f"{self.fault.__name__} {self.target} {self.phase}"


def force_swaps(deployment):
    deployment.has_swaps = True
    deployment.patch_servers(HAS_SWAPS=True)


async def _read_snapshots(deployment):
    async with EtcdClient(deployment.nodes[0].config) as etcd:
        reader = SnapshotReader(etcd, REQUEST_TIMEOUT)
        while True:
            with contextlib.suppress(UnavailableError):
                yield await reader.read_snapshot()
            await asyncio.sleep(0.02)


def _is_loading(snapshot, version, names):
    states = [report.load_states.get(version) for name, report in snapshot.get_servers().items() if name in names]
    return any(state and state.phase != "ready" and not state.needs_unload for state in states)


async def _wait_for_phase(deployment, phase):
    """Wait for `phase` of a swap, and return the names of its first half, which is empty during the download."""
    version, first_half = 0, ()
    async with asyncio.timeout(RECOVERY_TIMEOUT), contextlib.aclosing(_read_snapshots(deployment)) as snapshots:
        async for snapshot in snapshots:
            publication = snapshot.publication
            if publication.pending:
                version, first_half = publication.pending.version, publication.unloading_servers
            is_committed = publication.current.version == version
            is_reached = {
                "download": publication.pending and not first_half,
                "first_unload": publication.unloading_servers,
                "first_load": _is_loading(snapshot, version, publication.unloading_servers),
                "switch": publication.switching,
                "second_unload": is_committed,
                "second_load": is_committed and _is_loading(snapshot, version, snapshot.get_servers()),
            }
            if is_reached[phase]:
                break
    return first_half


async def _set_shard_count(deployment, shard_count, generator):
    """Follow docs/operations.md, and wait for a version with `shard_count`. The workload requests the build."""
    for controller in deployment.get_nodes("controller"):
        values = tomllib.loads(controller.config_path.read_text())
        values.setdefault("serving", {})["shards"] = shard_count
        async with kill_node(controller, generator):
            controller.config_path.write_text(tomli_w.dumps(values))
    async with asyncio.timeout(RECOVERY_TIMEOUT), contextlib.aclosing(_read_snapshots(deployment)) as snapshots:
        async for snapshot in snapshots:
            if snapshot.publication.current.graph.shard_count == shard_count:
                break


@contextlib.asynccontextmanager
async def change_shard_count(node, generator):
    """Change between 1 and 2 shards, and back."""
    shard_count = node.deployment.config.serving.shards
    await _set_shard_count(node.deployment, 2 if shard_count == 1 else 1, generator)
    yield
    await _set_shard_count(node.deployment, shard_count, generator)


def generate_swap_steps(deployment, generator):
    server_faults = (kill_node, pause_node, slow_node, partition_node)
    cases = [
        *itertools.product(server_faults, ("first_half", "second_half"), _PHASES),
        *itertools.product([kill_node], ["controllers"], _PHASES),
        *itertools.product([kill_node, pause_node], ["storage"], _PHASES),
        (change_shard_count, "controllers", "second_load"),
    ]
    if deployment.nodes[0].zone:
        cases = list(itertools.product(ZONE_FAULTS, ("first_half_zone", "second_half_zone"), _PHASES))
    while True:
        for case in generator.sample(cases, len(cases)):
            yield SwapStep(*case, generator.choice(_DURATIONS))


async def inject_during_swaps(deployment, steps, recorder, generator):
    for fault, target, phase, duration in steps:
        first_half, servers = await _wait_for_phase(deployment, phase), deployment.get_nodes("server")
        if target == "controllers":
            nodes = deployment.get_nodes("controller")[: 1 if fault is change_shard_count else None]
        elif target == "storage":
            nodes = deployment.get_nodes("storage")
        else:
            half = [node for node in servers if (node.name in first_half) == target.startswith("first_half")]
            node = generator.choice(half or servers)
            nodes = deployment.get_zone_nodes(node.zone) if target.endswith("_zone") else [node]
        step = Step([(fault, node) for node in nodes], duration, during_switch=True)
        await inject_recoverable_step(deployment, step, recorder, generator, swap_phase=f"{target} {phase}")
    await asyncio.sleep(SETTLING_SECONDS + _FAULT_FREE_SECONDS)

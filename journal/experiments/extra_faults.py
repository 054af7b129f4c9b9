"""Faults that once broke a guarantee. As root: `python -m journal.experiments.extra_faults EMPTY_DIRECTORY`."""

import asyncio
import contextlib
import sys
from pathlib import Path

import uvloop

from benchmarks.faults import create_isolated_deployment, report_history
from benchmarks.host_faults import _set_clock_offset
from tests.faults.process_faults import _overwrite_random_bytes, kill_node
from tests.faults.scenario import Step, run_scenario


def create_restart_fault(clock_offset):
    @contextlib.asynccontextmanager
    async def restart_with_clock_offset(node, generator):
        async with kill_node(node, generator):
            _set_clock_offset(node, clock_offset)
            yield

    return restart_with_clock_offset


@contextlib.asynccontextmanager
async def corrupt_running_node(node, generator):
    for _ in range(20):
        with contextlib.suppress(FileNotFoundError):
            await asyncio.to_thread(_overwrite_random_bytes, node.data_directory / "files", generator)
        await asyncio.sleep(0.5)
    yield


def main(directory):
    deployment = create_isolated_deployment(directory)
    servers, storage_nodes, controllers = map(deployment.get_nodes, ("server", "storage", "controller"))
    steps = [Step([(corrupt_running_node, node) for node in servers], 5)]
    for offset in (36_000, -36_000):  # The clocks stay wrong.
        groups = [servers[:1], storage_nodes[:1], controllers, servers[1:]]
        steps += [Step([(create_restart_fault(offset), node) for node in nodes], 1) for nodes in groups]
        steps.append(Step([(kill_node, servers[0])], 10))
    uvloop.run(run_scenario(deployment, steps, directory / "history.jsonl", seed=0))
    report_history(directory / "history.jsonl")


if __name__ == "__main__":
    main(Path(sys.argv[1]))

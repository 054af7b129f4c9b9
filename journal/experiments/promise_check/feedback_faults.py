"""Checks hides, impressions and dislikes with the clients of promotion.py, under the faults of tests.faults.campaign.

Usage, as root: `PYTHONPATH=. python journal/experiments/promise_check/feedback_faults.py DIRECTORY SEED swaps|servers`.
"""

import asyncio
import contextlib
import itertools
import random
import sys
from pathlib import Path
from types import SimpleNamespace

import uvloop
from promotion import CONFIG, TIMEOUT, Run, build_first_version

from coengage import AsyncClient, CoengageError
from tests.faults.campaign import NODE_COUNTS, create_isolated_deployment, generate_steps
from tests.faults.dataset import CONFIGS
from tests.faults.scenario import inject_sequentially, run_scenario, wait_for_json
from tests.faults.swaps import SwapStep, change_shard_count, force_swaps, generate_swap_steps, inject_during_swaps
from tests.faults.workload import create_session

FAULT_COUNT = 5


class FeedbackWorkload:
    def __init__(self, recorder, _client, endpoints, _config, seed):
        self.api_key, self._endpoints, self._seed = recorder.api_key, endpoints, seed

    async def _change_versions(self, run):
        for index in itertools.takewhile(lambda _: not run.is_stopping, itertools.count()):
            with contextlib.suppress(CoengageError):
                await (run.client.rollback if index % 3 == 2 else run.client.build)()
            await asyncio.sleep(1)

    @contextlib.asynccontextmanager
    async def run_clients(self):
        client = AsyncClient(self._endpoints, api_key=self.api_key, timeout=TIMEOUT)
        async with create_session(self.api_key) as session, client:
            run = Run(self._seed, session)
            run.client, run.clusters = client, [SimpleNamespace(name="cluster", endpoints=self._endpoints)]
            await wait_for_json(self, [f"{url}/v1/status" for url in self._endpoints], lambda status: status["leader"])
            await build_first_version(client)
            async with asyncio.TaskGroup() as tasks:
                run.start_clients(tasks, {})
                tasks.create_task(self._change_versions(run))
                yield
                run.is_stopping = True
        run.check_reads()
        run.print_results()


def run_faults(directory, seed, has_swaps):
    directory.mkdir()
    CONFIGS["feedback"], generator = CONFIG, random.Random(seed)
    node_counts = NODE_COUNTS | {"servers": 6, "workers": 2}
    deployment = create_isolated_deployment(directory, "feedback", node_counts, shard_count=3)
    if has_swaps:
        force_swaps(deployment)
        steps = list(itertools.islice(generate_swap_steps(deployment, generator), FAULT_COUNT - 1))
        steps.append(SwapStep(change_shard_count, "controllers", "second_load", 4))
    else:
        steps = (step for step in generate_steps(deployment, generator) if "server" in step.describe_faults())
        steps = list(itertools.islice(steps, 2 * FAULT_COUNT))
    print([step.describe_faults() for step in steps], flush=True)
    inject_steps = inject_during_swaps if has_swaps else inject_sequentially
    uvloop.run(run_scenario(deployment, steps, directory / "history.jsonl.gz", seed, FeedbackWorkload, inject_steps))


if __name__ == "__main__":
    run_faults(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3] == "swaps")

"""Times two concurrent stages of sleeping tasks on a real Dask scheduler with 60 workers in one other process.

Each argument is a run: `single`, `batched`, `paced` or `batched-paced`. It listens on ports 14201 to 14359.
"""

import asyncio
import logging
import multiprocessing
import sys
import tempfile
import time
from unittest import mock

import structlog
from distributed import Worker

from coengage.build.executors.dask_executor import DaskExecutor
from coengage.build.executors.dask_scheduler import start_scheduler
from coengage.build.executors.dask_settings import configure_dask
from coengage.build.executors.dask_task import TaskContext
from coengage.build.task_batches import run_short_tasks
from coengage.config import parse_config

WORKER_COUNT = 60


def sleep_task(store, seconds, index):
    time.sleep(seconds)


async def run_workers(config):
    configure_dask(config)
    workers = []
    for index in range(WORKER_COUNT):
        context = TaskContext(mock.Mock(), None)
        address = f"tcp://127.0.0.1:{config.node.port + 1}"
        worker = Worker(
            address,
            nthreads=5,
            name=f"worker-{index}",
            host="127.0.0.1",
            port=config.node.port + 10 + index,
            dashboard_address=f"127.0.0.1:{config.node.port + 100 + index}",
            memory_limit=0,
            extensions={},
            local_directory=config.node.data_directory,
        )
        worker.plugins[context.name] = context
        worker.stream_handlers.update(
            add_stage=context.add_stage, remove_stage=context.remove_stage, set_peers=lambda **_: None
        )
        workers.append(await worker)
    await asyncio.Event().wait()


def start_workers(config):
    asyncio.run(run_workers(config))


class PacedExecutor(DaskExecutor):
    async def _wait_for_holders(self, run):
        await asyncio.sleep(0.02)
        return await super()._wait_for_holders(run)


async def time_stages(scheduler, mode):
    executor = (PacedExecutor if "paced" in mode else DaskExecutor)(scheduler, "build", lambda _: None)
    start_time, start_cpu_time = time.monotonic(), time.process_time()

    def time_stage(run_stage, name, task_seconds, task_count):
        run_stage(executor, name, sleep_task, task_seconds, task_count)
        return round(time.monotonic() - start_time, 1)

    run_short_stage = run_short_tasks if "batched" in mode else DaskExecutor.run_stage
    seconds = await asyncio.gather(
        asyncio.to_thread(time_stage, DaskExecutor.run_stage, "long", 2.0, 1024),
        asyncio.to_thread(time_stage, run_short_stage, "short", 0.1, 3584),
    )
    print(mode, "long and short stage:", seconds, "CPU:", round(time.process_time() - start_cpu_time, 1), flush=True)


async def run_modes(config):
    async with start_scheduler(config, mock.AsyncMock(), None) as scheduler:
        process = multiprocessing.get_context("spawn").Process(target=start_workers, args=(config,), daemon=True)
        process.start()
        while len(scheduler.get_free_threads()) < WORKER_COUNT:
            await asyncio.sleep(0.1)
        for mode in sys.argv[1:]:
            await time_stages(scheduler, mode)
        process.kill()


if __name__ == "__main__":
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.WARNING))
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(
            run_modes(parse_config({"node": {"host": "127.0.0.1", "port": 14200, "data_directory": directory}}))
        )

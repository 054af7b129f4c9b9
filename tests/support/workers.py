"""A scheduler and its workers in the test's process."""

import asyncio

from coengage.build.executors.dask_scheduler import start_scheduler
from coengage.roles.worker import node
from coengage.transport.files.client import FileClient
from tests.support.publication_cluster import cancel_task


async def start_workers(stack, controller_config, worker_configs, etcd, monkeypatch):
    """Return the scheduler, and each worker's task by address. `stack` ends them."""
    monkeypatch.setattr(node, "_configure_allocators", lambda _: None)
    monkeypatch.setattr(node.gc, "freeze", lambda: None)
    monkeypatch.setattr(node.LogCut, "process_config", None)
    files = await stack.enter_async_context(FileClient(controller_config))
    scheduler, tasks = await stack.enter_async_context(start_scheduler(controller_config, etcd, files)), {}
    for config in worker_configs:
        config.node.data_directory.mkdir()
        tasks[config.node.address] = task = asyncio.create_task(node.run_node(config))
        stack.push_async_callback(cancel_task, task)
    while len(scheduler.get_responsive_workers()) < len(worker_configs):
        await asyncio.sleep(0.1)
    return scheduler, tasks

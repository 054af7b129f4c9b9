import asyncio
import time
from unittest import mock

import pytest

from coengage.build.executors.dask_scheduler import BuildScheduler, start_scheduler
from coengage.config import parse_config
from coengage.core.errors import UnavailableError


async def test_scheduler_restarts_after_its_connection_pool_failed_to_close(tmp_path, first_port, etcd):
    config = parse_config({"node": {"port": first_port, "data_directory": tmp_path}})
    for _ in range(2):  # The second scheduler needs the first one's port.
        async with start_scheduler(config, etcd, None) as build_scheduler:
            error = RuntimeError("Cannot change state of expiring Timeout")
            build_scheduler.scheduler.rpc.close = mock.AsyncMock(side_effect=[error, None])


async def test_scheduler_that_closes_itself_ends_its_term(tmp_path, first_port, etcd):
    config = parse_config({"node": {"port": first_port, "data_directory": tmp_path}})
    for _ in range(2):  # The second scheduler needs the first one's port.
        with pytest.raises(UnavailableError, match="closed itself"):
            async with start_scheduler(config, etcd, None) as build_scheduler:
                closing = asyncio.create_task(build_scheduler.scheduler.close())
                await asyncio.sleep(60)
        await closing


@pytest.mark.parametrize(("live_age", "paused_age"), [(0, 10), (3600, 3610), (0, -3590)])
def test_only_the_paused_worker_is_unresponsive_after_a_clock_step(live_age, paused_age):
    workers = {}
    for name, age in ("live", live_age), ("paused", paused_age):
        workers[name] = mock.Mock(last_seen=time.time() - age, nthreads=2)
        workers[name].name = name
    scheduler = BuildScheduler(mock.Mock(workers=workers, running=set(workers.values())), None, None, None)
    assert list(scheduler.get_free_threads()) == ["live"]

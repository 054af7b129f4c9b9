from unittest import mock

from coengage.build.dask_scheduler import start_scheduler
from coengage.core.config import parse_config


async def test_scheduler_restarts_after_its_connection_pool_failed_to_close(tmp_path, first_port, etcd):
    config = parse_config({"node": {"port": first_port, "data_directory": tmp_path}})
    for _ in range(2):  # The second scheduler needs the first one's port.
        async with start_scheduler(config, etcd, None) as build_scheduler:
            error = RuntimeError("Cannot change state of expiring Timeout")
            build_scheduler.scheduler.rpc.close = mock.AsyncMock(side_effect=[error, None])

import asyncio
from types import SimpleNamespace
from unittest import mock

from coengage.build.executors.attempt_cache import AttemptCache
from coengage.config import parse_config
from coengage.roles.worker import node as worker_node


async def test_connecting_to_an_exited_scheduler_ends_when_it_is_replaced(tmp_path, first_port, monkeypatch):
    monkeypatch.setattr(worker_node, "_CONNECT_TIMEOUT", 3600)
    config = parse_config({"node": {"port": first_port, "data_directory": tmp_path, "threads": 1}})
    keys = [SimpleNamespace(value=f"tcp://127.0.0.1:{first_port + offset}".encode()) for offset in (10, 11)]
    for _ in range(2):  # The second worker needs the first one's port.
        etcd = SimpleNamespace(get=mock.AsyncMock(side_effect=keys))
        await asyncio.wait_for(worker_node._serve_scheduler(config, etcd, mock.Mock(), {}, AttemptCache()), 60)
        assert etcd.get.await_count == 2

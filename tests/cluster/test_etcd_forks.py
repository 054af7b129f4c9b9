import msgspec
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from coengage.config import parse_config
from coengage.roles.storage import etcd_forks
from coengage.roles.storage.etcd_forks import Fork, ForkRegistry
from coengage.roles.storage.etcd_wal import LogPosition


async def test_announced_fork_is_replaced_only_after_its_sender_could_report_it(tmp_path, monkeypatch):
    config = parse_config({"cluster": {"storage_nodes": [parse_config({}).node.address]}})
    registry, application = ForkRegistry(config, tmp_path, lambda: False), web.Application()
    application.add_routes(registry.routes)
    missed_fork, announced_fork = Fork(LogPosition(2, 10), 5, (0,)), Fork(LogPosition(3, 20), 9, (2,))
    async with TestClient(TestServer(application)) as client:
        await client.put("/etcd/forks", data=msgspec.json.encode(announced_fork))
    registry.add_forks([missed_fork], replaced_forks=[announced_fork])
    assert registry.forks == {missed_fork, announced_fork}
    monkeypatch.setattr(etcd_forks, "ANNOUNCEMENT_SECONDS", 0)
    registry.add_forks([missed_fork], replaced_forks=registry.forks)
    assert ForkRegistry(config, tmp_path, lambda: False).forks == {missed_fork}

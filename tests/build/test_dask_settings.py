import asyncio
import json
import time
from unittest.mock import AsyncMock, Mock

from distributed.batched import BatchedSend
from tornado.ioloop import PeriodicCallback

from coengage import Client
from coengage.build.executors.dask_settings import configure_dask
from coengage.config import parse_config
from tests.support.cluster import LocalCluster


def test_host_settings_do_not_apply(tmp_path, monkeypatch):
    """Either setting would keep the nodes from starting. `distributed` reads the first one at its import."""
    (tmp_path / "dask.json").write_text(json.dumps({"distributed": {"logging-file-config": str(tmp_path / "absent")}}))
    monkeypatch.setenv("DASK_CONFIG", str(tmp_path / "dask.json"))
    monkeypatch.setenv("DASK_DISTRIBUTED__WORKER__PRELOAD", "['absent_module']")
    with (
        LocalCluster(tmp_path / "cluster", {"ranking": {"tune": False}}, shards=1, replicas=1, workers=1) as cluster,
        Client(cluster.url) as client,
    ):
        client.send_events([{"user_id": "ana", "item_id": "lamp"}], backfill=True)
        assert client.build()["event_count"] == 1


async def test_message_is_sent_after_the_clock_is_set_back(monkeypatch):
    def record_payload(payload, **_):
        messages.extend(payload)
        if len(messages) == 1:
            stream.send({"op": "second"})
        else:
            is_complete.set()
        return 0

    read_unix_time, messages, is_complete = time.time, [], asyncio.Event()
    for name in ("time.time", "distributed.batched.time"):
        monkeypatch.setattr(name, lambda: read_unix_time() - 3600 * len(messages))
    configure_dask(parse_config({}))
    stream = BatchedSend("5ms")
    stream.start(Mock(write=AsyncMock(side_effect=record_payload), closed=lambda: False))
    stream.send({"op": "first"})
    await asyncio.wait_for(is_complete.wait(), 5)
    stream.abort()
    assert messages == [{"op": "first"}, {"op": "second"}]


async def test_periodic_callback_continues_after_the_clock_is_set_back(monkeypatch):
    configure_dask(parse_config({}))
    read_unix_time, calls = time.time, asyncio.Semaphore(0)
    callback = PeriodicCallback(calls.release, 5)
    callback.start()
    monkeypatch.setattr("time.time", lambda: read_unix_time() - 3600)
    for _ in range(3):
        assert await asyncio.wait_for(calls.acquire(), 5)
    callback.stop()

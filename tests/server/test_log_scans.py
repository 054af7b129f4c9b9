"""Reads that scan the log run one at a time, within a timeout, and only while their client waits."""

import asyncio
from unittest.mock import Mock

import pytest

from coengage.core.errors import OverloadError, UnavailableError
from coengage.roles.server.app.log_scans import MAX_QUEUED_SCANS, QUEUE_TIMEOUT, SCAN_TIMEOUT, limit_log_scans
from coengage.roles.server.app.routes import ROUTES
from coengage.roles.server.http.route import RouteTable
from coengage.roles.server.processes.main_requests import MainProcessService
from tests.support.clocks import use_virtual_time
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.request_processes import ControlledServer, start_server
from tests.support.waiting import wait_until


@use_virtual_time
async def test_excess_scans_are_refused_and_the_others_leave_idle_time():
    start_times, read_time = [], asyncio.get_running_loop().time

    @limit_log_scans
    async def scan_log():
        start_times.append(read_time())
        await asyncio.sleep(0.2)

    scans = [asyncio.create_task(scan_log()) for _ in range(2 * MAX_QUEUED_SCANS)]
    await asyncio.sleep(0.1)
    assert sum(not scan.done() for scan in scans) == MAX_QUEUED_SCANS + 1
    results = await asyncio.gather(*scans, return_exceptions=True)
    assert [time - start_times[0] for time in start_times] == pytest.approx(
        [0.4 * index for index in range(int(QUEUE_TIMEOUT / 0.4) + 1)], abs=0.05
    )
    assert all(isinstance(result, OverloadError) for result in results[len(start_times) :])


@use_virtual_time
async def test_stalled_scan_ends_and_admits_the_next():
    scan_log = limit_log_scans(asyncio.sleep)
    with pytest.raises(UnavailableError, match="did not end"):
        await scan_log(2 * SCAN_TIMEOUT)
    assert await scan_log(1, "result") == "result"


class StalledEtcd:
    """Counts the calls that wait for it."""

    def __init__(self):
        self.waiting_count = self.max_waiting_count = 0

    def __getattr__(self, _):
        return self._wait_forever

    async def _wait_forever(self, *_, **__):
        self.waiting_count += 1
        self.max_waiting_count = max(self.max_waiting_count, self.waiting_count)
        try:
            await asyncio.Event().wait()
        finally:
            self.waiting_count -= 1


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    service = MainProcessService(RouteTable(ROUTES), context := Mock())
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ControlledServer, "_create_handlers", lambda _: service.handlers)
        with start_server(tmp_path_factory.mktemp("server"), cluster={"storage_nodes": ["127.0.0.1:1"]}) as server:
            context.config, server.context = server.config, context
            yield server


@pytest.mark.parametrize(
    "read",
    [
        ("/v1/items?item_id=a",),
        ("/v1/items/hidden",),
        ("/v1/example-user",),
        ("/v1/retractions",),
        ("/v1/retractions", "POST", b'{"first_offset": 1, "dry_run": true}'),
        ("/v1/users/export", "POST", b'{"user_id": "a"}'),
    ],
)
def test_route_runs_one_scan_and_ends_it_when_its_client_leaves(server, read):
    server.context.etcd = etcd = StalledEtcd()
    with HttpSocket(server.port) as first, HttpSocket(server.port) as second:
        for connection in (first, second):
            connection.send_bytes(encode_request(*read))
        wait_until(lambda: etcd.waiting_count, "a scan")
        assert server.send_request("/healthz").status == 200
    wait_until(lambda: not etcd.waiting_count, "the end of the scans", 20)
    assert etcd.max_waiting_count == 1

"""Workers that reach each other, but no server, fail every publication unless builds leave them out."""

from unittest.mock import AsyncMock, Mock

import pytest

from coengage.build.executors.connectivity import select_isolated_workers
from coengage.roles.controller.worker_disks import WorkerDisks


@pytest.mark.parametrize(
    ("unreachable_peers", "expected_workers"),
    [({"a": "ST", "b": "ST", "c": "S"}, "ab"), ({"a": "ST", "b": "ST"}, ""), ({"a": "S", "b": "S", "c": ""}, "")],
)
def test_workers_without_a_server_are_left_out_if_another_remains(unreachable_peers, expected_workers):
    assert select_isolated_workers(unreachable_peers, [{"S", "T"}, {"X"}]) == set(expected_workers)


@pytest.mark.parametrize("has_failed", [False, True])
async def test_links_are_probed_after_any_failed_build(has_failed):
    scheduler, probe_requests = Mock(has_failed_read=False, get_metric=lambda _: {}), []
    scheduler.wait_for_workers = AsyncMock(side_effect=lambda: probe_requests.append(scheduler.has_failed_read))
    await WorkerDisks(scheduler, AsyncMock()).prepare_build("build", has_failed=has_failed)
    assert probe_requests == [has_failed]

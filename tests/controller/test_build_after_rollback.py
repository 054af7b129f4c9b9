"""A controller may be paused between a publication and its search for the requests that the graph fulfills."""

from types import SimpleNamespace

import pytest

from coengage.publication.records import RollbackRequest
from coengage.publication.store import BUILD_REQUEST_KEY, ROLLBACK_REQUEST_KEY, encode_record
from coengage.roles.controller.build_runner import BuildRunner


@pytest.mark.parametrize(("rollback_version", "is_fulfilled"), [(1, True), (2, False)])
async def test_graph_with_a_pending_rollback_fulfills_no_later_request(etcd, rollback_version, is_fulfilled):
    await etcd.put(ROLLBACK_REQUEST_KEY, encode_record(RollbackRequest(rollback_version)))
    await etcd.put(BUILD_REQUEST_KEY, b"")
    driver = SimpleNamespace(publication=SimpleNamespace(previous=SimpleNamespace(version=1)))
    runner = SimpleNamespace(_etcd=etcd, _switch_driver=driver)
    assert bool(await BuildRunner._find_fulfilled_request(runner, SimpleNamespace(log_offset=1 << 60))) == is_fulfilled

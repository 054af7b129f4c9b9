"""A rejected build restarts, instead of being resumed, if no worker has one of its serving files."""

from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from coengage.build.executors.dask_executor import FilesLostError
from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.publication.progress import BuildError
from coengage.roles.controller import build_runner


@pytest.mark.parametrize(
    ("listings", "intact_workers", "expected_type"),
    [
        ({"a": ["other"], "b": []}, "ab", FilesLostError),
        ({"c": ["file"]}, "c", FilesLostError),
        ({"a": [], "b": ["file"]}, "b", BuildError),
        ({"a": [], "b": UnavailableError("timeout")}, "", BuildError),
        ({"a": ["file"], "b": ["file"]}, "", FilesLostError),
        ({"a": ["file"], "b": ["file"]}, "b", BuildError),
    ],
)
async def test_rejection_is_a_loss_if_no_holder_has_the_file(monkeypatch, listings, intact_workers, expected_type):
    for name in "check_manifest", "encode_worker_names", "encode_manifest", "encode_aggregates":
        monkeypatch.setattr(build_runner, name, MagicMock())
    monkeypatch.setattr(build_runner, "list_nodes", AsyncMock(return_value=[]))
    scheduler = Mock(get_responsive_workers=lambda: listings)
    scheduler.exchange.client.list_files = AsyncMock(side_effect=listings.values())
    scheduler.exchange.client.verify = AsyncMock(side_effect=lambda worker, _: worker in intact_workers)
    driver = Mock(publish_graph=AsyncMock(side_effect=BuildError("publish", "no server can load shard=0")))
    runner = build_runner.BuildRunner(Config(), AsyncMock(), scheduler, driver)
    file = Mock(addresses=("a", "b"))
    file.name = "file"
    with pytest.raises(BuildError) as error:
        await runner._publish_or_hold(Mock(request_id=1, is_backdated=False), Mock(serving_files=[file]), [], 0.0)
    assert error.type is expected_type

"""A backup tells archived events that an earlier log.retention deleted from lost ones."""

from unittest.mock import AsyncMock

from coengage.log.maintenance.retention import Retention
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.reader import Window
from tests.support.archived_log import ALL_OFFSETS
from tests.support.backups import back_up


async def test_backup_of_an_expired_bundle_is_replaced(log, tmp_path, monkeypatch):
    bundle = await log.add_bundle(10)
    await back_up(log, tmp_path)
    window = Window(ALL_OFFSETS, bundle.acknowledged_at + 1)
    monkeypatch.setattr(Retention, "read_window", AsyncMock(return_value=window))
    assert await log.maintain_archive() is None
    assert not (await read_catalog(log.etcd)).bundles
    assert not (await back_up(log, tmp_path)).files

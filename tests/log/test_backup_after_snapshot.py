"""A cluster whose disks were put back from snapshots doesn't replace a later backup."""

import msgspec
import pytest

from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.etcd.client import Delete, EtcdClient, Put
from coengage.log.archive.location import Location
from coengage.log.backup.manifest import read_backup, write_manifest
from coengage.log.metadata.catalog import SEGMENTS_PREFIX, read_catalog
from tests.support.backups import back_up, read_backup_events

COUNTERS_PREFIX = "/log/backups/"


@pytest.mark.parametrize("earlier_backup_count", [0, 2])
async def test_destination_is_refused_although_the_offsets_have_passed_it(log, tmp_path, earlier_backup_count):
    await log.append_events(10)
    for _ in range(earlier_backup_count):
        await back_up(log, tmp_path)
    snapshot = await log.etcd.range(COUNTERS_PREFIX, prefix=True)
    await log.append_events(100)
    await back_up(log, tmp_path)
    segment = (await read_catalog(log.etcd)).segments[-1]
    await log.etcd.txn([], [Delete(SEGMENTS_PREFIX + segment.name), Delete(COUNTERS_PREFIX, prefix=True)])
    for item in snapshot.items:
        for _ in range(item.version):
            await log.etcd.txn([], [Put(item.key, item.value)])
    await log.append_events(1)
    with pytest.raises(InvalidInputError, match="choose a new destination"):
        await back_up(log, tmp_path)
    assert len(read_backup_events(tmp_path)) == 110


async def test_backup_without_etcd_writes_succeeds_and_is_protected_by_its_offset(log, tmp_path, monkeypatch):
    send_txn = EtcdClient.txn

    async def refuse_counters(etcd, compares, success, *arguments, **options):
        if any(isinstance(write, Put) and write.key.startswith(COUNTERS_PREFIX) for write in success):
            raise UnavailableError("etcd's database has reached its quota")
        return await send_txn(etcd, compares, success, *arguments, **options)

    monkeypatch.setattr(EtcdClient, "txn", refuse_counters)
    await log.append_events(10)
    for _ in range(2):
        await back_up(log, tmp_path)
    manifest = read_backup(location := Location(str(tmp_path))).manifest
    segment = msgspec.structs.replace(manifest.files[0].segment, last_offset=1 << 40)
    files = [msgspec.structs.replace(manifest.files[0], segment=segment)]
    write_manifest(location, msgspec.structs.replace(manifest, files=files, generation="0000000009-00000000"))
    with pytest.raises(InvalidInputError, match="choose a new destination"):
        await back_up(log, tmp_path)


async def test_backup_without_a_counter_is_kept_after_a_return_to_a_snapshot(log, tmp_path):
    await log.append_events(100)
    await back_up(log, tmp_path)
    manifest = read_backup(location := Location(str(tmp_path))).manifest
    fields = {"counter_key": "", "counter_version": 0, "generation": "0000000009-00000000"}
    write_manifest(location, msgspec.structs.replace(manifest, **fields))
    await log.etcd.delete(SEGMENTS_PREFIX + (await read_catalog(log.etcd)).segments[-1].name)
    await log.append_events(1)
    with pytest.raises(InvalidInputError, match="choose a new destination"):
        await back_up(log, tmp_path)

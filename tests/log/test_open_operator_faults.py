"""The open bugs of backups, recoveries and moved directories. See the README's known issues."""

import msgspec
import pytest

from coengage.cli.node_directories import check_merged_location
from coengage.config import parse_config
from coengage.core.directory_owner import DirectoryOwner
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.identity import ClusterIdentity
from coengage.log.backup.manifest import read_backup, write_manifest
from coengage.log.catalog import SEGMENTS_PREFIX, read_catalog
from coengage.log.location import Location
from coengage.roles.storage.recovery import prepare_recovery
from coengage.transport.files.client import FileClient
from tests.support.backups import back_up


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="upgrades2-5: only the offset protects it")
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


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="tools2-8: the version needs agreeing clocks")
async def test_recovery_works_with_one_wrong_clock(log, monkeypatch):
    read_clock = FileClient.read_clock

    async def read_shifted_clock(files, address):
        if address == log.addresses[0]:
            raise UnavailableError(f"{address} is down")
        return (await read_clock(files, address))[0] + 60 * (address == log.addresses[2]), 0.0, 0.0

    monkeypatch.setattr(FileClient, "read_clock", read_shifted_clock)
    assert await prepare_recovery(log.config, log.etcd, [0], 1)


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="tools2-6: the node exits while the old copies exist")
def test_node_starts_with_copies_of_all_merged_segments(tmp_path):
    for directory in (old := tmp_path / "old/storage"), tmp_path / "new/storage":
        directory.mkdir(parents=True)
        (directory / "segment").write_bytes(b"events")
    node = {"name": "storage", "data_directory": tmp_path / "data"}
    config = parse_config({"node": node, "log": {"merged_directory": tmp_path / "new"}})
    check_merged_location(config, DirectoryOwner(ClusterIdentity("id"), merged_directory=str(old)))
    assert (old / "segment").exists()

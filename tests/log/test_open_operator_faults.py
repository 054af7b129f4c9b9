"""The open bugs of backups, recoveries and moved directories. See the README's known issues."""

import pytest

from coengage.cli.node_directories import check_merged_location
from coengage.config import parse_config
from coengage.core.directory_owner import DirectoryOwner
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.identity import ClusterIdentity
from coengage.roles.storage.recovery import prepare_recovery
from coengage.transport.files.client import FileClient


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

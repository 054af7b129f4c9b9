"""Restores that are resumed, forced or disturbed, and backups with outdated listings."""

import asyncio
from pathlib import Path

import msgspec
import pytest

from coengage.cli.node_files import override_config
from coengage.core.errors import UnavailableError
from coengage.log.archive.location import Location
from coengage.log.backup import manifest as manifests
from coengage.log.backup.creation import back_up_log
from coengage.log.maintenance.erasure_monitor import encode_erased_offset
from coengage.log.metadata.attribute_names import NAMES_KEY, read_names
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.restore_state import RESTORE_KEY
from coengage.log.read.cut import open_cut
from coengage.log.write.quorum import QuorumUploader
from tests.log.test_restore import get_expected_events, manifest, read_events, stop_after  # noqa: F401
from tests.support.attribute_reference import create_attributes
from tests.support.backups import back_up, check_backup, empty_log, restore
from tests.support.event_log import read_cut


@pytest.fixture
def files(manifest, tmp_path):  # noqa: F811
    """The backup's files: hides, deletions, and three of events."""
    return [tmp_path / file.name for file in manifest.files]


async def restore_partly(log, directory, part_count, **options):
    with pytest.raises(InterruptedError):
        await restore(log, directory, stop_after(part_count), **options)


@pytest.mark.parametrize("force", [False, True])
async def test_losses_of_an_earlier_run_are_reported_unless_the_restore_starts_again(log, tmp_path, files, force):
    contents = {path: path.read_bytes() for path in files[:2]}
    for path in contents:
        path.unlink()
    await restore_partly(log, tmp_path, 3, skip_damaged=True)
    for path, content in contents.items():
        path.write_bytes(content)
    result = await restore(log, tmp_path, force=force)
    assert result.lost_counts == ({} if force else {"hide": 1, "deletion": 1})
    assert await log.read_hides() == ({"hidden": True} if force else {})


async def test_restore_that_release_0_5_0_began_resumes(log, tmp_path, files):
    await restore_partly(log, tmp_path, 2)
    backup_id = check_backup(tmp_path).manifest.backup_id
    state = '"part_count":5,"finished_count":2,"event_count":0,"lost_counts":{},"format_version":1'
    await log.etcd.put(RESTORE_KEY, f'{{"backup_id":"{backup_id}",{state}}}'.encode())
    files[0].unlink()
    assert (await restore(log, tmp_path, skip_damaged=True)).lost_counts == {"hide": 1}
    assert await read_events(log) == get_expected_events(log)


async def test_force_replaces_the_hash_key_and_the_attribute_names(log, tmp_path, files):
    await log.writer.append_deletions(["other-user"])
    await back_up(log, tmp_path / "other")
    await empty_log(log)
    await log.etcd.put(NAMES_KEY, b'{"names":["Category"],"format_version":1}')
    assert (await read_names(log.etcd)).value.names == {"Category"}
    await restore_partly(log, tmp_path / "other", 2)
    await restore(log, tmp_path, force=True)
    assert await read_events(log) == get_expected_events(log)
    assert not (await read_names(log.etcd)).value.names


async def test_refused_upsert_registers_no_attribute_name(log, tmp_path, files):
    await restore_partly(log, tmp_path, 1)
    with pytest.raises(UnavailableError, match="a restore is incomplete"):
        await log.writer.append_attributes(create_attributes({"tent": {"Category": ["camping"]}}))
    assert not (await read_names(log.etcd)).value.names


async def test_garbage_collection_between_upload_and_commit_rejects_no_part(log, tmp_path, files, monkeypatch):
    async def upload_slowly(uploader, file, *arguments):
        await upload_file(uploader, file, *arguments)
        await log.collect_garbage()
        names.append(file.name)
        assert len(names) <= len(files)

    upload_file, names = QuorumUploader.upload_file, []
    monkeypatch.setattr(QuorumUploader, "upload_file", upload_slowly)
    await restore(log, tmp_path)
    assert await read_events(log) == get_expected_events(log)


@pytest.mark.parametrize("pattern", ["coengage-backup.json", "*.coengage-manifest"])
async def test_verification_names_a_missing_manifest(tmp_path, files, pattern):
    (path,) = tmp_path.glob(pattern)
    path.unlink()
    assert check_backup(tmp_path).damaged_names == [path.name]


async def test_backup_with_an_outdated_listing_deletes_no_file_of_a_later_one(log, tmp_path, files, monkeypatch):
    slow_location, location, previous = Location(str(tmp_path)), Location(str(tmp_path)), check_backup(tmp_path)[0]
    slow = msgspec.structs.replace(previous, generation=manifests.start_generation(slow_location), files=[])
    manifests.write_manifest(slow_location, slow)
    monkeypatch.setattr(slow_location, "list_files", location.list_files().copy)
    later = msgspec.structs.replace(previous, generation=manifests.start_generation(location))
    manifests.write_manifest(location, later)
    assert manifests.finish_generation(location, later)
    assert not manifests.finish_generation(slow_location, slow)
    assert check_backup(tmp_path).damaged_names == []


async def test_backup_whose_listing_lacks_a_running_one_deletes_no_file(log, tmp_path, files, monkeypatch):
    slow_location, location, previous = Location(str(tmp_path)), Location(str(tmp_path)), check_backup(tmp_path)[0]
    slow = msgspec.structs.replace(previous, generation=manifests.start_generation(slow_location), files=[])
    monkeypatch.setattr(slow_location, "list_files", location.list_files().copy)
    manifests.record_base(location, manifests.start_generation(location), previous)
    manifests.write_manifest(slow_location, slow)
    manifests.record_base(location, manifests.start_generation(location), slow)
    assert not manifests.finish_generation(slow_location, slow)
    assert all(path.exists() for path in files)


@pytest.mark.parametrize(("published_count", "expected_count"), [(0, 3), (1, 2), (None, 1)])
async def test_first_cut_after_a_restore_omits_expired_published_events(log, tmp_path, published_count, expected_count):
    for _ in range(3):
        await log.append_events(1)
        await asyncio.sleep(0.5)
    times = [segment.acknowledged_at for segment in (await read_catalog(log.etcd)).event_segments]
    await back_up_log(log.config, str(tmp_path), lambda *_: None, published_count and times[published_count])
    await empty_log(log)
    await restore(log, tmp_path)
    config = override_config(log.config, build={"history_window": "32ms"})
    async with open_cut(config, log.etcd, log.leader_condition, 0) as cut:
        assert len(await read_cut(cut)) == expected_count


async def test_backup_of_release_0_5_0_restores(log):
    directory = Path(__file__).with_name("backup_0_5_0")
    assert check_backup(directory).damaged_names == []
    await restore(log, directory)
    await log.append_events(1, user_id="deleted", timestamp=1)  # A late retry.
    assert await read_events(log) == [("kept", "a", "click", 1_700_000_000_000)]
    assert await log.read_hides() == {"b": True}
    assert len((await read_names(log.etcd)).value.names) == 1


async def test_forced_restore_does_not_report_its_deletions_as_erased(log, tmp_path, files):
    await restore_partly(log, tmp_path, 3)
    erased_offset = await log.etcd.get(key := encode_erased_offset(0).key)
    await restore(log, tmp_path, force=True)
    assert await log.etcd.get(key) == erased_offset

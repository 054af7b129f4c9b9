"""A server converts the files of an earlier release once, and all its processes map the result."""

import errno
import shutil
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.core.array_file import decode_arrays
from coengage.core.manifest import Manifest
from coengage.index import shard_files
from coengage.index.formats import FORMAT_VERSION
from coengage.migrations.manifests import replicate_item_files
from coengage.retrieval.local_engine import LocalEngine
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.disk_space import DiskSpace
from coengage.roles.server.versions.files import VersionFiles
from coengage.roles.server.versions.shard_loader import ShardLoader
from tests.support.live_events import NOW_MS, create_deletions

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "retrieval"
USER_IDS = [f"user-{number}" for number in range(20)]


def copy_fixture(name, directory):
    shutil.copytree(FIXTURE_DIRECTORY / name, directory, dirs_exist_ok=True)
    return replicate_item_files(Manifest.model_validate_json((directory / "manifest.json").read_text()))


async def load_last_shard(manifest, directory):
    """Return the loaded manifest, and the format versions in the image."""
    pacer = Pacer(lambda: 0, process_count=1)
    files, allocator = (
        VersionFiles(DiskSpace(directory), Mock(), "", list),
        SharedFileAllocator(pacer, refresh_interval=3600),
    )
    loader = ShardLoader(files, pacer, allocator, AsyncMock(), standby_duration=0)
    loaded = await loader.load_shard(manifest, manifest.shard_count - 1, [], 0, 0)
    async with loaded.resources:
        contents = shard_files.map_files(loaded.manifest.get_serving_files(loaded.shard), loaded.image_path)
        return loaded.manifest, {int(decode_arrays(content)["format_version"][0]) for content in contents}


def get_responses(manifest, directory):
    engine, requests = LocalEngine(manifest, directory), [user_id.encode() for user_id in USER_IDS]
    responses = engine.recommend(requests, NOW_MS)
    engine.apply_deletions(create_deletions(USER_IDS[1:]), NOW_MS)
    return responses, engine.recommend(requests, NOW_MS), engine.find_similar_items(b"item-3")


@pytest.mark.parametrize("name", ["serving_files_v2", "serving_files_v4", "serving_files_v6/sharded"])
async def test_image_has_the_current_format_and_gives_the_same_responses(tmp_path, name):
    manifest = copy_fixture(name, tmp_path)
    loaded_manifest, format_versions = await load_last_shard(manifest, tmp_path)
    assert format_versions == {FORMAT_VERSION}
    assert get_responses(loaded_manifest, tmp_path) == get_responses(manifest, tmp_path)


async def test_server_with_a_full_disk_loads_the_original_files(tmp_path, monkeypatch):
    def write_until_full(path, chunks, sync):
        path.parent.mkdir(parents=True)
        raise OSError(errno.ENOSPC, "No space left on device")

    manifest = copy_fixture("serving_files_v6/sharded", tmp_path)
    monkeypatch.setattr(shard_files, "write_atomically", write_until_full)
    assert await load_last_shard(manifest, tmp_path) == (manifest, {6})
    assert not list(tmp_path.glob("*/converted-*"))

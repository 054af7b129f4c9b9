import os
import random
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.core.errors import CorruptFileError
from coengage.core.files import describe_file
from coengage.index.shard_files import map_files
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.versions import image as shard_image
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.disk_space import DiskSpace
from coengage.roles.server.versions.files import VersionFiles
from coengage.roles.server.versions.image import create_image
from tests.support.waiting import wait_until_async

CONTENTS = [random.Random(size).randbytes(size) for size in (1, 5_000_001, 64)]


@pytest.fixture
def open_image(tmp_path):
    """A file that is not on the disk is downloaded from `sources`, by name."""
    pacer, sources = Pacer(lambda: 0, process_count=1), {}

    async def download(file, path, addresses):
        path.write_bytes(await sources[file.name]())

    def open_files(files, **file_sources):
        sources.update(file_sources)
        manifest = Mock(common_files=[], get_serving_files=lambda _: files)
        version_files = VersionFiles(DiskSpace(tmp_path), Mock(download_file=download), "", list)
        allocator = SharedFileAllocator(pacer, refresh_interval=3600)
        return create_image(files, partial(version_files.fetch_files, manifest, 0, []), pacer, allocator)

    return open_files


def write_files(directory, contents):
    for index, content in enumerate(contents):
        (directory / str(index)).write_bytes(content)
    return [describe_file(str(index), [content]) for index, content in enumerate(contents)]


@pytest.fixture
def files(tmp_path):
    return write_files(tmp_path, CONTENTS)


async def test_image_cannot_be_written_or_extended(files, open_image):
    async with open_image(files) as image_path:
        with pytest.raises(PermissionError), image_path.open("r+b", buffering=0) as image:
            image.write(b"x")
        with pytest.raises(PermissionError):
            os.truncate(image_path, 1 << 30)
        assert list(map(bytes, map_files(files, image_path))) == CONTENTS


@pytest.mark.parametrize("content", [b"", CONTENTS[2][::-1], CONTENTS[2] + b"x"], ids=["empty", "changed", "longer"])
async def test_corrupt_file_is_downloaded_once_and_never_served(files, tmp_path, open_image, content):
    (tmp_path / "2").write_bytes(content)
    with pytest.raises(CorruptFileError, match="file 2"):
        await open_image(files, **{"2": AsyncMock(return_value=content)}).__aenter__()
    async with open_image(files, **{"2": AsyncMock(return_value=CONTENTS[2])}) as image_path:
        assert list(map(bytes, map_files(files, image_path))) == CONTENTS


async def test_files_are_copied_during_a_slow_download(files, tmp_path, open_image, monkeypatch):
    async def download_after_the_copies():
        await wait_until_async(AsyncMock(side_effect=lambda: drop_pages.call_count == 2), "the other files' copies")
        return CONTENTS[0]

    monkeypatch.setattr(os, "posix_fadvise", drop_pages := Mock())
    (tmp_path / "0").unlink()
    async with open_image(files, **{"0": download_after_the_copies}) as image_path:
        assert list(map(bytes, map_files(files, image_path))) == CONTENTS


async def test_small_files_share_a_huge_page_request(tmp_path, open_image, monkeypatch):
    contents = [bytes([index]) * 200_001 for index in range(200)]
    files, request_sizes = write_files(tmp_path, contents), []
    monkeypatch.setattr(shard_image, "allocate_huge_pages", lambda memory: request_sizes.append(len(memory)))
    async with open_image(files) as image_path:
        assert list(map(bytes, map_files(files, image_path))) == contents
        assert len(request_sizes) == 2 and sum(request_sizes) >= image_path.stat().st_size

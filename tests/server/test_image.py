import os
import random

import pytest

from coengage.core.errors import CorruptFileError
from coengage.core.files import describe_file
from coengage.index.shard_files import map_files
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.versions import image as shard_image
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.image import create_image

CONTENTS = [random.Random(size).randbytes(size) for size in (1, 5_000_001, 64)]


@pytest.fixture
def open_image(tmp_path):
    pacer = Pacer(lambda: 0, process_count=1)
    return lambda files: create_image(files, tmp_path, pacer, SharedFileAllocator(pacer, refresh_interval=3600))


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
async def test_file_that_changed_after_its_download_is_refused(files, tmp_path, open_image, content):
    (tmp_path / "2").write_bytes(content)
    with pytest.raises(CorruptFileError, match="file 2"):
        await open_image(files).__aenter__()


async def test_small_files_share_a_huge_page_request(tmp_path, open_image, monkeypatch):
    contents = [bytes([index]) * 200_001 for index in range(200)]
    files, request_sizes = write_files(tmp_path, contents), []
    monkeypatch.setattr(shard_image, "allocate_huge_pages", lambda memory: request_sizes.append(len(memory)))
    async with open_image(files) as image_path:
        assert list(map(bytes, map_files(files, image_path))) == contents
        assert len(request_sizes) == 2 and sum(request_sizes) >= image_path.stat().st_size

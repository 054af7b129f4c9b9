import asyncio

import pytest

from coengage.core.files import FileReference
from coengage.roles.server.versions.disk_space import DiskSpace


def describe_files(build_id, file_count):
    return [FileReference(f"{build_id}/{index}", 10, "") for index in range(file_count)]


def write_files(disk, files):
    for file in files:
        (disk.directory / file.name).parent.mkdir(exist_ok=True)
        (disk.directory / file.name).write_bytes(bytes(file.size))


def count_files(disk):
    return [len(list(disk.directory.glob(f"{build_id}/*"))) for build_id in ("current", "previous")]


@pytest.fixture
def disk(tmp_path):
    """It holds 10 files, one of them as the reserve."""
    disk = DiskSpace(tmp_path, 10, lambda directory: 100 - 10 * len(list(directory.glob("*/*"))))
    write_files(disk, describe_files("current", 4) + describe_files("previous", 4))
    return disk


@pytest.mark.parametrize(
    ("file_count", "expected"), [(1, [4, 4]), (3, [4, 2]), (7, [2, 0]), (10, [0, 0]), (11, [4, 4])]
)
async def test_loaded_build_is_evicted_last_and_nothing_for_a_build_that_cannot_fit(disk, file_count, expected):
    with disk.mark_loaded(describe_files("current", 4)):
        async with disk.claim_files(describe_files("next", file_count)):
            assert count_files(disk) == expected and not disk.has_unclaimed_space(0)


async def test_claim_waits_for_another_that_needs_the_same_space(disk):
    async def claim_next_build():
        async with disk.claim_files(describe_files("next", 7)):
            return count_files(disk)

    async with disk.claim_files(files := describe_files("current", 6)):
        task = asyncio.create_task(claim_next_build())
        assert not (await asyncio.wait([task], timeout=0.1))[0]
        write_files(disk, files)
    assert sum(await task) == 2

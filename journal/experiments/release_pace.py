"""The memory that a busy server returns to Linux when it loads an image right after it released another."""

import asyncio
import os
import subprocess
import tempfile
import time
from pathlib import Path

from coengage.core.files import describe_file
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.image import create_image

FILE_COUNT, CONTENT = 128, os.urandom(4 << 20)


async def download_files(directory, build_id, pacer):
    (directory / build_id).mkdir()
    files = [describe_file(f"{build_id}/{index}", [CONTENT]) for index in range(FILE_COUNT)]
    for file in files:
        await pacer.wait_for_bytes(file.size)
        with (directory / file.name).open("wb", buffering=0) as output:
            output.write(CONTENT)
            await asyncio.to_thread(os.fsync, output)
    return files


async def sample_sizes(directory, samples):
    """Append the time, the MiB of the images, and those of the images and the files' page cache."""
    while True:
        command = ["fincore", "--bytes", "--noheadings", "--output=RES", *directory.glob("*/*")]
        cache_size = sum(map(int, subprocess.check_output(command).split()))
        statuses = [path.stat() for path in Path("/proc/self/fd").iterdir() if "memfd:" in os.path.realpath(path)]
        image_size = sum({status.st_ino: 512 * status.st_blocks for status in statuses}.values())
        samples.append((time.monotonic(), image_size >> 20, image_size + cache_size >> 20))
        await asyncio.sleep(0.05)


def open_image(files, directory, pacer, allocator):
    async def copy_all_files(copy_file):
        assert all(await asyncio.gather(*(copy_file(directory / file.name, file) for file in files)))

    return create_image(files, copy_all_files, pacer, allocator)


async def measure_release(directory):
    pacer, samples = Pacer(lambda: 0, process_count=1), []
    allocator = SharedFileAllocator(pacer, refresh_interval=3600)
    pacer.is_busy = lambda: True
    async with open_image(await download_files(directory, "old", pacer), directory, pacer, allocator):
        sampling = asyncio.create_task(sample_sizes(directory, samples))
    async with open_image(await download_files(directory, "new", pacer), directory, pacer, allocator):
        await asyncio.sleep(2)
        assert sampling.cancel()
    drop = max(size - later for start, _, size in samples for end, _, later in samples if 0 < end - start <= 2)
    _, image_peak, peak = map(max, zip(*samples, strict=True))
    print(f"MiB: largest drop in 2 s {drop}, peak {peak}, peak of the images {image_peak}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(measure_release(Path(name)))

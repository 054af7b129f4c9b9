"""Times the download, verification and copy of a shard's files, on one machine. It also runs on commit 52d2bbb.

Arguments: GiB, the downloads' MB/s, and `prefetched` if the files are already on the disk.
"""

import asyncio
import os
import sys
import tempfile
import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest.mock import Mock

from coengage.core.files import describe_file
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.versions import image
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.disk_space import DiskSpace
from coengage.roles.server.versions.files import VersionFiles

FILE_SIZE = 32 << 20


async def measure_load(directory, gibibytes, byte_rate, is_prefetched):
    content, due_time = os.urandom(FILE_SIZE), 0.0
    file = describe_file("", [content])
    files = [replace(file, name=f"build/{index}") for index in range((gibibytes << 30) // FILE_SIZE)]
    (directory / "build").mkdir()

    async def download(_, path, sync):
        """A link of `byte_rate`, whose files stay in the page cache."""
        nonlocal due_time
        due_time = max(due_time, time.monotonic()) + FILE_SIZE / byte_rate
        await asyncio.gather(asyncio.sleep(due_time - time.monotonic()), asyncio.to_thread(path.write_bytes, content))

    for file in files if is_prefetched else ():
        (directory / file.name).write_bytes(content)
    pacer = Pacer(lambda: 0, 3)
    version_files = VersionFiles(DiskSpace(directory), Mock(download_file=download), "", list)
    allocator = SharedFileAllocator(pacer, 1)
    fetch_files = partial(version_files.fetch_files, Mock(common_files=[], get_serving_files=lambda _: files), 0, [])
    start_time, start_cpu = time.monotonic(), time.process_time()
    if not hasattr(image, "CheckFile"):
        await fetch_files()
    async with image.create_image(files, fetch_files if hasattr(image, "CheckFile") else directory, pacer, allocator):
        print(f"{time.monotonic() - start_time:.1f} s, {time.process_time() - start_cpu:.1f} s of CPU")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(measure_load(Path(name), int(sys.argv[1]), 1e6 * float(sys.argv[2]), "prefetched" in sys.argv))

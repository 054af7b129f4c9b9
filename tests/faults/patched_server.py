"""The `coengage` command, for a server in which small data causes swaps, wraps or backlogs.

The environment variables that `Deployment.patch_servers` sets select the patches.
"""

import asyncio
import contextlib
import os
import runpy
from pathlib import Path

from coengage.core.memory_division import MemoryDivision
from coengage.log.tail.event_reader import TailEventReader


def limit_ring(ring_bytes):
    get_limits = MemoryDivision.get_live_limits
    MemoryDivision.get_live_limits = lambda *arguments: get_limits(*arguments)._replace(max_ring_bytes=ring_bytes)


def delay_decoded_events(delay_path):
    """Hold each group of decoded events for the seconds in `delay_path`, while that file exists."""
    map_groups = TailEventReader.map_groups

    async def map_delayed_groups(*arguments, **options):
        async with contextlib.aclosing(map_groups(*arguments, **options)) as groups:
            async for group in groups:
                with contextlib.suppress(FileNotFoundError):
                    await asyncio.sleep(float(delay_path.read_text() or 0))
                yield group

    TailEventReader.map_groups = map_delayed_groups


if __name__ == "__main__":
    if os.getenv("HAS_SWAPS"):
        MemoryDivision.count_halves = lambda _division, _version_bytes: 2
    if os.getenv("RING_BYTES"):
        limit_ring(int(os.environ["RING_BYTES"]))
    if os.getenv("HAS_BACKLOGS"):
        delay_decoded_events(Path(os.environ["EVENT_DELAY_PATH"]))
    runpy.run_module("coengage", run_name="__main__")

import asyncio
import itertools
import os

import pytest

from coengage.server.download_pacing import BYTES_PER_CORE_SECOND, DownloadPacer


@pytest.mark.parametrize(("responses_per_sample", "is_delayed"), [(0, False), (10**9, True)])
async def test_only_a_busy_server_limits_its_downloads(responses_per_sample, is_delayed):
    pacer = DownloadPacer(itertools.count(step=responses_per_sample).__next__)
    await asyncio.sleep(0.11)
    wait = asyncio.create_task(pacer.wait_for_bytes(600 * BYTES_PER_CORE_SECOND * os.cpu_count()))
    await asyncio.sleep(0.01)
    assert wait.cancel() == is_delayed

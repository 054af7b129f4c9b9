"""Makes a small local build network-bound, by limiting the rate of each worker's file service.

It patches release 0.5.1. benchmarks/build_network.py has replaced it.
Run from the repository root: PYTHONPATH=$PWD/journal/experiments/throttled_workers python -m benchmarks.build
--nodes 150000 --workers 16 --threads 1 --no-tune --fault slow --fault pause --fault kill
"""

import asyncio
import contextlib
import sys

BYTES_PER_SECOND, BLOCK_SIZE = 5e6, 20_000
UNLIMITED_FILES = "encoder", "-lists", "-ids", "common"  # Their downloads would dominate so small a build.

if {"node", "controller"} <= set(sys.orig_argv):
    from coengage.build import plan

    plan.get_partition_count = lambda *_: 64

if {"node", "worker"} <= set(sys.orig_argv):
    from aiohttp import web

    from coengage.build.executors import file_exchange
    from coengage.transport.files.service import FileService

    lock, write, put_file = asyncio.Lock(), web.StreamResponse.write, FileService._put_file

    async def delay_block(size):
        async with lock:
            await asyncio.sleep(size / BYTES_PER_SECOND)

    async def write_blocks(response, data):
        data = memoryview(data).cast("B")
        for start in range(0, len(data), BLOCK_SIZE):
            await delay_block(len(block := data[start : start + BLOCK_SIZE]))
            await write(response, block)

    async def receive_file(service, request):
        for _ in range(0, request.content_length, BLOCK_SIZE):
            await delay_block(BLOCK_SIZE)
        return await put_file(service, request)

    async def send_file(service, request):
        data, response = service.store.get_path(request.match_info["name"]).read_bytes(), web.StreamResponse()
        response.content_length = len(data)
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            await (write if any(name in request.path for name in UNLIMITED_FILES) else write_blocks)(response, data)
        return response

    web.StreamResponse.write, FileService._put_file, FileService._get_file = write_blocks, receive_file, send_file
    file_exchange._MIN_BYTES_PER_SECOND *= BYTES_PER_SECOND / 185e6
    # A real network also limits what a worker receives.
    file_exchange.PeerMonitor._peak_rate = property(
        lambda monitor: monitor.limited_rate,
        lambda monitor, rate: setattr(monitor, "limited_rate", min(rate, 1.3 * BYTES_PER_SECOND)),
    )

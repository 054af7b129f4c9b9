"""Damage to segments, and the maintenance that finds it."""

import contextlib

from coengage.log.maintenance import schedule
from coengage.log.metadata.status import read_log_status
from tests.support.event_log import ALL_SLOTS, run_in_background
from tests.support.waiting import wait_until_async


def flip_bit(content, position):
    return content[:position] + bytes([content[position] ^ 1]) + content[position + 1 :]


def get_block_slots(block):
    return range(block.first_slot, block.first_slot + block.segment.block_width)


async def damage_archived_block(log, segment):
    """Flip one bit, and return the slots of its block."""
    block = segment.find_blocks(ALL_SLOTS)[0]
    await log.archive.write_file(segment.name, flip_bit(await log.archive.read_file(segment.name), block.start))
    return get_block_slots(block)


@contextlib.asynccontextmanager
async def run_fast_maintenance(log, monkeypatch, retained_offset=0, config=None):
    monkeypatch.setattr(schedule, "PASS_INTERVAL", 0.05)
    arguments = config or log.config, log.etcd, log.files, log.leader_condition, lambda: retained_offset
    async with run_in_background(schedule.run_maintenance(*arguments)):
        yield


async def wait_for_damaged_names(log, expected_names):
    async def is_reported():
        status = await read_log_status(log.etcd)
        return status and {segment.name for segment in status.damaged_segments} == set(expected_names)

    await wait_until_async(is_reported, f"damaged_segments={expected_names}")

"""`coengage storage` on real storage nodes with mutual TLS. tests/faults/ has changes under load."""

import asyncio
import contextlib
import json
import os

import msgspec
import pytest

from coengage.config import load_config
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.etcd.membership import read_members
from coengage.log.format.segment import WRITTEN_DIRECTORY
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.epoch import CommitRejectedError, start_epoch
from coengage.log.metadata.status import read_storage_health
from coengage.log.metadata.storage_set import (
    ChangeRequest,
    discover_storage_set,
    follow_storage_set,
    load_storage_set,
    request_change,
)
from coengage.transport.files.client import FileClient
from tests.faults.process_faults import restore_snapshot, save_snapshot
from tests.faults.set_campaign import create_deployment, wait_for_erasure
from tests.support.cluster import run_cli
from tests.support.event_log import open_log, run_in_background
from tests.support.waiting import wait_until, wait_until_async

TIMEOUT = 600


async def run_command(deployment, *arguments):
    path = deployment.config_directory / "cluster.toml"
    return await asyncio.to_thread(run_cli, "storage", *arguments, "--config", path, "--json")


async def change_set(deployment, *arguments):
    async def read_output():
        result = await run_command(deployment, *arguments)
        print(result.stderr)
        return result.returncode == 0 and result.stdout

    return json.loads(await wait_until_async(read_output, f"the success of {arguments}", TIMEOUT))


async def wait_for_answer(log, expected_text, **fields):
    """Repeat a request until its pending step or its refusal has `expected_text`."""

    async def has_text():
        try:
            text = (await request_change(log.config, log.files, ChangeRequest(**fields))).pending_step
        except UnavailableError as error:
            text = str(error)
        except InvalidInputError as refusal:
            text = str(refusal)
            assert expected_text in text
        return expected_text in text

    await wait_until_async(has_text, repr(expected_text), TIMEOUT)


async def wait_for_step(node, expected_step=None):
    async def has_step():
        async with FileClient(node.config) as files:
            (health,) = (await read_storage_health(files, {node.config.node.address: 5})).values()
        return health and health.pending_step == expected_step

    await wait_until_async(has_step, f"the step {expected_step!r} of {node.name}", TIMEOUT)


def list_addresses(*nodes):
    return [node.config.node.address for node in nodes]


def list_segment_names(node):
    return {f"{path.parent.name}/{path.name}" for path in node.data_directory.glob("files/*/*")}


async def save_events(log):
    """Retry as a client does, because an election can fail a write. The log may then have the events twice."""

    async def attempt_write():
        with contextlib.suppress(UnavailableError):
            return await log.writer.append_events(events, backfill=False)

    events = log.generate_events(100)
    log.record_events(events, await wait_until_async(attempt_write, "an acknowledgement", TIMEOUT), False)


async def has_all_segments(log, node):
    return {segment.name for segment in (await read_catalog(log.etcd)).segments} <= list_segment_names(node)


async def has_no_departed_node(log):
    return not (await read_members(log.etcd)).departed


async def grow_from_one_node(deployment, log, first, second, third):
    await save_events(log)
    await save_snapshot(first, None)
    old_epoch, segment = await start_epoch(log.etcd), (await read_catalog(log.etcd)).segments[0]
    await wait_for_answer(log, "would leave 0", leaving_name=first.name)
    await wait_for_answer(log, "answers at", joining_address=f"127.0.0.1:{first.config.node.port}")
    await wait_for_answer(log, "needs 3", joining_address=second.config.node.address, leaving_name=first.name)
    for node in (second, third, third):
        result = await change_set(deployment, "add", *list_addresses(node))
        assert segment.name in list_segment_names(node)
        await save_events(log)
    assert result["storage_nodes"] == list_addresses(first, second, third)
    with pytest.raises(CommitRejectedError):  # Its file would have a majority only of the earlier set.
        await old_epoch.commit_segment(
            log.etcd, msgspec.structs.replace(segment, name=old_epoch.get_next_name(WRITTEN_DIRECTORY)), []
        )
    async with restore_snapshot(first, None):  # From when it was the only storage node.
        pass
    await wait_until_async(lambda: has_all_segments(log, first), "the catch-up of the old disk", TIMEOUT)
    log_path = deployment.config_directory.parent / f"{first.name}.log"
    await asyncio.to_thread(wait_until, lambda: "is readmitted" in log_path.read_text(), "a new member", TIMEOUT)
    await wait_for_step(first)


async def cancel_an_addition(deployment, log, full_node, second):
    (address,) = list_addresses(full_node)
    await wait_for_answer(log, "losing that machine", joining_address=address, leaving_name=second.name)
    await wait_for_answer(log, "copies the log", joining_address=address)
    await wait_for_answer(log, f"repeat `coengage storage add {address}`", leaving_name=second.name)
    assert not await has_no_departed_node(log)
    assert address not in (await change_set(deployment, "remove", address))["storage_nodes"]


async def test_set_grows_replaces_a_lost_node_and_shrinks(tmp_path, first_port):
    deployment = create_deployment(tmp_path, first_port)
    (first,) = deployment.nodes = deployment.get_nodes("storage")
    config, old_config = load_config(first.config_path), load_config(first.config_path)
    async with deployment.run_nodes():
        second, third, fourth = [await deployment.add_storage_node(f"127.0.0.{number}") for number in (11, 12, 13)]
        full_disk = os.environ | {"COENGAGE_NODE__RESERVED_DISK_MIB": str(1 << 40)}
        full_node = await deployment.add_storage_node(first.host, full_disk)
        for node in (second, third, fourth, full_node):
            await wait_for_step(node, "is not in the storage set")
        await wait_for_step(first)
        async with open_log(config) as log, run_in_background(follow_storage_set(config, saves_set=False)):
            await grow_from_one_node(deployment, log, first, second, third)
            await cancel_an_addition(deployment, log, full_node, second)
            await wait_until_async(lambda: has_no_departed_node(log), "the erasure of the full node", TIMEOUT)

            first.kill_process()
            await wait_for_answer(log, "must be up", leaving_name=second.name)
            result = await change_set(deployment, "replace", first.name, *list_addresses(fourth))
            assert result == {"storage_nodes": list_addresses(second, third, fourth), "unerased_nodes": [first.name]}
            first.start_process()
            for node in (second, third):
                await save_events(log)
                await change_set(deployment, "remove", node.name)
            for node in (first, second, third):
                await asyncio.wait_for(wait_for_erasure(node), TIMEOUT)
            await wait_until_async(lambda: has_no_departed_node(log), "the confirmation of each erasure", TIMEOUT)
            await save_events(log)
            assert {row[:4] for row in await log.read_all_rows()} == {row[:4] for row in log.get_expected_rows()}

            async def finds_the_set():
                return await discover_storage_set(old_config, log.files) == list_addresses(fourth)

            await wait_until_async(finds_the_set, "the set, through the removed first node", TIMEOUT)

            async def has_saved_the_set():
                load_storage_set(restarted_config := load_config(first.config_path))
                return list(restarted_config.cluster.storage_nodes) == list_addresses(fourth)

            await wait_until_async(has_saved_the_set, "the set on the disk of the first node", TIMEOUT)

"""`coengage storage` on real storage nodes with mutual TLS. tests/faults/ has changes under load."""

import asyncio
import json
import os

import msgspec
import pytest

from coengage.config import load_config
from coengage.core.errors import UnavailableError
from coengage.etcd.membership import read_members
from coengage.log.format.segment import WRITTEN_DIRECTORY
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.epoch import CommitRejectedError, start_epoch
from coengage.log.metadata.status import read_storage_health
from coengage.log.metadata.storage_set import ChangeRequest, discover_storage_set, follow_storage_set, request_change
from coengage.transport.files.client import FileClient
from tests.faults.process_faults import restore_snapshot, save_snapshot
from tests.faults.set_campaign import create_deployment, wait_for_erasure
from tests.support.cluster import run_cli
from tests.support.event_log import open_log, run_in_background
from tests.support.waiting import wait_until_async

TIMEOUT = 600


async def run_command(deployment, *arguments):
    path = deployment.config_directory / "cluster.toml"
    return await asyncio.to_thread(run_cli, "storage", *arguments, "--config", path, "--json")


async def change_set(deployment, *arguments):
    result = await run_command(deployment, *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


async def read_refusal(deployment, *arguments):
    result = await run_command(deployment, *arguments)
    assert result.returncode == 1, result.stderr
    return result.stderr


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


async def has_all_segments(log, node):
    return {segment.name for segment in (await read_catalog(log.etcd)).segments} <= list_segment_names(node)


async def has_no_departed_node(log):
    return not (await read_members(log.etcd)).departed


async def grow_from_one_node(deployment, log, first, second, third):
    await log.append_events(100)
    await save_snapshot(first, None)
    old_epoch, (segment,) = await start_epoch(log.etcd), (await read_catalog(log.etcd)).segments
    assert "would leave 0" in await read_refusal(deployment, "remove", first.name)
    with pytest.raises(UnavailableError, match="answers at"):
        await request_change(log.config, log.files, ChangeRequest(f"127.0.0.1:{first.config.node.port}"))
    assert "needs 3 storage nodes" in await read_refusal(deployment, "replace", first.name, *list_addresses(second))
    for node in (second, third, third):
        result = await change_set(deployment, "add", *list_addresses(node))
        assert segment.name in list_segment_names(node)
        await log.append_events(100)
    assert result["storage_nodes"] == list_addresses(first, second, third)
    with pytest.raises(CommitRejectedError):  # Its file would have a majority only of the earlier set.
        await old_epoch.commit_segment(
            log.etcd, msgspec.structs.replace(segment, name=old_epoch.get_next_name(WRITTEN_DIRECTORY)), []
        )
    async with restore_snapshot(first, None):  # From when it was the only storage node.
        pass
    await wait_until_async(lambda: has_all_segments(log, first), "the catch-up of the old disk", TIMEOUT)
    await wait_for_step(first)
    assert "is readmitted" in (deployment.config_directory.parent / f"{first.name}.log").read_text()


async def cancel_an_addition(deployment, log, full_node, second):
    (address,) = list_addresses(full_node)
    assert "losing that machine" in await read_refusal(deployment, "replace", second.name, address)
    assert (await request_change(log.config, log.files, ChangeRequest(address))).pending_step
    assert f"repeat `coengage storage add {address}`" in await read_refusal(deployment, "remove", second.name)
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
            assert "must be up" in await read_refusal(deployment, "remove", second.name)
            result = await change_set(deployment, "replace", first.name, *list_addresses(fourth))
            assert result == {"storage_nodes": list_addresses(second, third, fourth), "unerased_nodes": [first.name]}
            first.start_process()
            for node in (second, third):
                await log.append_events(100)
                await change_set(deployment, "remove", node.name)
            for node in (first, second, third):
                await asyncio.wait_for(wait_for_erasure(node), TIMEOUT)
            await wait_until_async(lambda: has_no_departed_node(log), "the confirmation of each erasure", TIMEOUT)
            await log.append_events(100)
            assert await log.read_all_rows() == log.get_expected_rows()

            async def finds_the_set():
                return await discover_storage_set(old_config, log.files) == list_addresses(fourth)

            await wait_until_async(finds_the_set, "the set, through the removed first node", TIMEOUT)

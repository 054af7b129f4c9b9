"""A cluster remains a copy while one of its nodes is down."""

import shutil
from unittest.mock import AsyncMock

import pytest

from coengage.cli.directory_history import update_history
from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.log.metadata.losses import encode_recovery
from coengage.log.metadata.status import read_original_directories
from coengage.roles.storage.recovery import prepare_recovery
from coengage.transport.files.client import FileClient
from tests.support.cluster_storage import StorageCluster
from tests.support.waiting import wait_until


def make_copy(cluster, index, original):
    """Turn the node's data directory into a copy of `original`, and return that path."""
    directory = cluster.get_data_directory(index)
    wait_until((directory / "owner.json").exists, "the owner file", 60)
    cluster.kill_node(index)
    update_history(directory, data_directories=(str(original),))
    shutil.copytree(directory, original, symlinks=True)
    cluster.start_node(index)
    cluster.wait_until_ready()
    return str(original)


async def test_recovered_copy_is_detected_while_its_copied_node_is_down(tmp_path):
    with StorageCluster(tmp_path / "copy") as cluster:
        original = make_copy(cluster, 0, tmp_path / "original")
        async with EtcdClient(cluster.config) as etcd:
            await etcd.txn([], [await encode_recovery(etcd, (original,))], idempotent=True)
            assert await read_original_directories(cluster.config, etcd) == (original,)
            cluster.kill_node(0)
            cluster.wait_until_ready()
            assert await read_original_directories(cluster.config, etcd) == (original,)
            shutil.rmtree(original)
            cluster.start_node(0)
            cluster.wait_until_ready()
            assert not await read_original_directories(cluster.config, etcd)
            cluster.kill_node(0)
            cluster.wait_until_ready()
            assert not await read_original_directories(cluster.config, etcd)


async def test_node_without_an_answer_is_no_evidence(tmp_path):
    with StorageCluster(tmp_path / "copy") as cluster:
        originals = [make_copy(cluster, index, tmp_path / f"original-{index}") for index in (0, 1)]
        async with EtcdClient(cluster.config) as etcd:
            cluster.kill_node(0)
            cluster.wait_until_ready()
            assert await read_original_directories(cluster.config, etcd) == (originals[1],)


async def test_recovery_needs_the_answer_of_each_remaining_node(log, monkeypatch):
    monkeypatch.setattr(FileClient, "read_health", AsyncMock(side_effect=UnavailableError("no answer")))
    with pytest.raises(UnavailableError, match="is a copy"):
        await prepare_recovery(log.config, log.etcd, [0], 1)

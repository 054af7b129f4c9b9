"""How a process follows the storage set, and the requests of `coengage storage`."""

import asyncio
import contextlib
from pathlib import Path
from typing import Literal, NoReturn

import msgspec

from coengage.config import Config
from coengage.config.storage_nodes import StorageSet
from coengage.core.errors import CoengageError, InvalidInputError, UnavailableError
from coengage.core.files import write_atomically
from coengage.etcd.checksums import DamagedValueError, add_checksum, verify_checksum
from coengage.etcd.client import EtcdClient
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.log.metadata.status import read_storage_health
from coengage.transport.files.client import FileClient
from coengage.transport.long_requests import send_long_request

CHANGE_PATH = "/v2/storage-set"
POLL_INTERVAL = 2.5
_POLL_TIMEOUT, _HEALTH_TIMEOUT = 1.0, 2.0
_REQUEST_TIMEOUT = 20.0


class _SavedSet(msgspec.Struct):
    configured: tuple[str, ...]  # Another list may name another cluster.
    current: StorageSet
    format_version: Literal[1] = 1


class ChangeRequest(msgspec.Struct):
    """A repeated request reports the progress of its change."""

    joining_address: str | None = None
    leaving_name: str | None = None  # Or its address.


class ChangeStatus(msgspec.Struct):
    storage_nodes: tuple[str, ...] = ()
    pending_step: str | None = None
    unerased_nodes: tuple[str, ...] = ()  # The names of removed nodes whose disks may still hold the log.
    refusal: str | None = None


def get_saved_set_path(config: Config) -> Path:
    return config.node.data_directory / "storage-nodes"


def load_storage_set(config: Config) -> None:
    """Adopt the set that the node last knew, because none of the configured nodes may be left."""
    with contextlib.suppress(OSError, DamagedValueError):
        content = verify_checksum(b"", get_saved_set_path(config).read_bytes(), is_required=True)
        if (
            saved := msgspec.json.decode(content, type=_SavedSet)
        ).configured == config.cluster.storage_nodes.configured:
            config.cluster.storage_nodes.adopt_set(saved.current)


async def follow_storage_set(config: Config, *, saves_set: bool) -> NoReturn:
    nodes, saved_set = config.cluster.storage_nodes, None
    async with EtcdClient(config, nodes) as etcd, FileClient(config) as files:
        while True:
            try:
                await etcd.refresh_storage_set(_POLL_TIMEOUT)
            except CoengageError:
                await discover_storage_set(config, files)
            if saves_set and nodes.has_changed and saved_set != (current := nodes.current):
                content = add_checksum(b"", msgspec.json.encode(_SavedSet(nodes.configured, current)))
                with contextlib.suppress(OSError):  # A full disk must not stop the node.
                    await asyncio.to_thread(write_atomically, get_saved_set_path(config), [content])
                    saved_set = current
            await asyncio.sleep(get_aligned_delay(POLL_INTERVAL))


async def discover_storage_set(config: Config, files: FileClient) -> list[str]:
    """Adopt the newest set that a known node reports, even a removed one. Return the nodes that are up."""
    nodes = config.cluster.storage_nodes
    results = await read_storage_health(files, dict.fromkeys((*nodes, *nodes.configured), _HEALTH_TIMEOUT))
    for health in results.values():
        if health and health.storage_set:
            nodes.adopt_set(health.storage_set)
    return [address for address, health in results.items() if health and not health.pending_step]


async def request_change(config: Config, files: FileClient, request: ChangeRequest) -> ChangeStatus:
    """Have a storage node that is up start the change, or report its progress. The storage nodes then finish it."""
    error = UnavailableError("no storage node is up")
    for address in await discover_storage_set(config, files):
        try:
            status: ChangeStatus = await send_long_request(
                config, address, CHANGE_PATH, request, ChangeStatus, f"storage node {address}", _REQUEST_TIMEOUT
            )
        except UnavailableError as failure:
            error = failure
            continue
        if status.refusal:
            raise InvalidInputError(status.refusal)
        return status
    raise error

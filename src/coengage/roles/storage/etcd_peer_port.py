"""Requests to an etcd member's peer port, for what its JSON gateway lacks."""

import contextlib
import os
from collections.abc import AsyncIterator
from typing import Any

import aiohttp

from coengage.config import Config
from coengage.etcd.messages import Message
from coengage.roles.storage.etcd_process import get_peer_url
from coengage.transport.security import create_tls_context, get_tls_files

_STREAM_TIMEOUT = 8.0  # etcd gives up a blocked write after 5 s, and writes to an idle stream every 1.7 s.


@contextlib.asynccontextmanager
async def request_peer_port(
    config: Config, address: str, path: str, timeout: float, **options: Any
) -> AsyncIterator[aiohttp.ClientResponse]:
    url = get_peer_url(config, address)
    connector: aiohttp.BaseConnector
    with contextlib.ExitStack() as stack:
        if socket_directory := config.cluster.etcd_socket_directory:
            stack.callback(os.close, descriptor := os.open(socket_directory, os.O_PATH))
            socket_path = f"/proc/self/fd/{descriptor}/{url.removeprefix('unix://')}"  # The limit is 107 bytes.
            connector, url = aiohttp.UnixConnector(socket_path), "http://localhost"
        else:
            tls_files = get_tls_files(config)
            connector = aiohttp.TCPConnector(ssl=create_tls_context(tls_files, is_server=False) if tls_files else True)
        async with (
            aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(timeout)) as session,
            session.get(url + path, **options) as response,
        ):
            yield response


async def close_entry_stream(config: Config, leader_address: str, status: Message, member_id: int) -> bool:
    """End the leader's stream of entries to a silent member, and return whether that succeeded.

    etcd applies nothing while the member's removal waits for a write to that stream's full socket. A new connection
    replaces the stream once no write is blocked. `status` is any member's. See journal/decisions/log/hedged-tail.md.
    """
    headers = {
        "X-Etcd-Cluster-ID": f"{int(status['header']['cluster_id']):x}",
        "X-Raft-To": f"{int(status['leader']):x}",
        "X-Server-Version": status["version"],
    }
    path = f"/raft/stream/msgapp/{member_id:x}"
    with contextlib.suppress(aiohttp.ClientError, OSError):
        async with request_peer_port(config, leader_address, path, _STREAM_TIMEOUT, headers=headers) as response:
            await response.content.readany()
            return response.ok
    return False

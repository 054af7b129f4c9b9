"""Finds the shards whose servers are paused or cut off, before their leases end."""

import asyncio
from collections import defaultdict
from functools import partial

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.publication.records import ControllerStatus
from coengage.roles.server.shards.peer import SHARD_PORT_OFFSET
from coengage.transport.hedging import PeerError, Progress, run_hedged
from coengage.transport.peer_transport import PeerTransport

_TIMEOUT, _HEDGE_DELAY = 2.0, 0.05


async def find_silent_shards(
    config: Config, transport: PeerTransport, controller: ControllerStatus, live_addresses: set[str]
) -> tuple[int, ...]:
    """Return the other shards that have ready servers, of which none completes a handshake on its shard port."""

    async def probe_server(address: str, _: Progress) -> None:
        host, _separator, port = address.rpartition(":")
        if await transport.read_identity(f"{host}:{int(port) + SHARD_PORT_OFFSET}", _TIMEOUT) is None:
            raise PeerError

    async def probe_shard(shard: int) -> int | None:
        try:
            await run_hedged(
                [partial(probe_server, address) for address in groups[shard]], _HEDGE_DELAY, UnavailableError
            )
        except UnavailableError:
            return shard
        return None

    groups: dict[int, list[str]] = defaultdict(list)
    for report in controller.servers:
        load_state = report.load_states.get(controller.current.version) if controller.current else None
        if load_state and load_state.phase == "ready" and not report.leaving and report.address in live_addresses:
            groups[load_state.shard].append(report.address)
    probes = (probe_shard(shard) for shard in sorted(groups) if config.node.address not in groups[shard])
    return tuple(shard for shard in await asyncio.gather(*probes) if shard is not None)

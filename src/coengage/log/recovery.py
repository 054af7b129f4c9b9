"""The request of `coengage recover`. roles/storage/recovery.py executes it."""

from collections.abc import Sequence

import msgspec

from coengage.core.errors import UnavailableError
from coengage.log.status import read_storage_health
from coengage.transport.files.client import FileClient

_HEALTH_TIMEOUT = 1.0
_CONSEQUENCES = (
    "Acknowledged events, hides, user deletions and versions that no remaining storage node has are lost. "
    "That is possible only if a remaining node's disk is old, empty or damaged: "
    "then send the writes since that disk's state again, and expect their offsets to be reused. "
    "Version numbers skip ahead, and every running node restarts itself. "
    "A node that was given up discards its own state when it returns."
)


class Recovery(msgspec.Struct):
    without: list[str]
    consequences: str = _CONSEQUENCES


async def request_recovery(files: FileClient, addresses: Sequence[str], node_names: list[str]) -> Recovery:
    """Have one storage node at `addresses` give up those with `node_names`. It tells the others."""
    for address, health in (await read_storage_health(files, dict.fromkeys(addresses, _HEALTH_TIMEOUT))).items():
        if health:
            await files.give_up_nodes(address, node_names)
            return Recovery(node_names)
    raise UnavailableError("no storage node answers")

"""The requests of `coengage recover`. roles/storage/recovery.py gives up nodes, and the leading controller segments."""

from collections.abc import Sequence

import msgspec

from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.etcd.client import EtcdClient, Put
from coengage.log.metadata.losses import GIVE_UP_PREFIX
from coengage.log.metadata.status import read_log_status, read_storage_health
from coengage.transport.files.client import FileClient

_HEALTH_TIMEOUT = 1.0
_CONSEQUENCES = (
    "Acknowledged events, hides, user deletions and versions that no remaining storage node has are lost. "
    "That is possible only if a remaining node's disk is old, empty or damaged: "
    "then send the writes since that disk's state again, and expect their offsets to be reused. "
    "Version numbers skip ahead, and every running node restarts itself. "
    "A node that was given up discards its own state when it returns."
)
_SEGMENT_CONSEQUENCES = (
    "The controller keeps the intact blocks, and the status lists a segment until that is done. "
    "The rows of the other blocks are lost: send them again, above all hides and user deletions."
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


async def give_up_segments(etcd: EtcdClient, files: FileClient, addresses: Sequence[str], names: list[str]) -> Recovery:
    """Have the controller drop those blocks of the segments with `names` that have no intact copy."""
    status = await read_log_status(etcd)
    if unknown_names := set(names).difference(segment.name for segment in (status.damaged_segments if status else ())):
        raise InvalidInputError(f"{min(unknown_names)} is not among the status's log.damaged_segments")
    for address, health in (await read_storage_health(files, dict.fromkeys(addresses, _HEALTH_TIMEOUT))).items():
        if health is None:
            raise InvalidInputError(
                f"storage node {address} does not answer, and may have an intact copy: start it, or an empty node there"
            )
    await etcd.txn([], [Put(GIVE_UP_PREFIX + name, b"") for name in set(names)], idempotent=True)
    return Recovery(names, _SEGMENT_CONSEQUENCES)

"""Deletes a sole etcd member's damaged status values. No peer can repair them, but their writers replace them."""

import base64

import structlog

from coengage.core.errors import UnavailableError
from coengage.etcd.checksums import CHECKSUM_FAILURE
from coengage.etcd.client import EtcdClient, Range
from coengage.etcd.membership import KNOWN_NODES_PREFIX, NODES_PREFIX
from coengage.log.metadata.status import STATUS_KEY

logger = structlog.get_logger(__name__)


async def delete_damaged_status_values(member: EtcdClient, timeout: float) -> None:
    """The client port of `member` must be closed, so that no writer replaces a value between its read and deletion."""
    leases = await _read_lease_ids(member, NODES_PREFIX) | await _read_lease_ids(member, KNOWN_NODES_PREFIX)
    for key in (STATUS_KEY, *leases):
        try:
            await member.get(key, timeout=timeout)
        except UnavailableError as error:
            if CHECKSUM_FAILURE not in str(error):
                raise
            # A running node rewrites both of its keys only after its lease has ended.
            if lease := leases.get(key.replace(KNOWN_NODES_PREFIX, NODES_PREFIX, 1)):
                await member.revoke_lease(lease, timeout=timeout)
            await member.delete(key, timeout=timeout)
            logger.error("deleted a damaged status value from etcd: check this node's disk", key=key)


async def _read_lease_ids(member: EtcdClient, prefix: str) -> dict[str, int]:
    """Return the lease ID, or 0, of each key under `prefix`. Unlike `EtcdClient.range`, accept damaged revisions."""
    response = await member.call("kv/range", Range(prefix, prefix=True, keys_only=True, page_size=0).encode())
    return {
        base64.b64decode(item["key"]).decode(errors="replace"): int(item.get("lease", 0))
        for item in response.get("kvs", ())
    }

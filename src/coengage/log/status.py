"""The log's size and redundancy, as the leading controller last saw them."""

from dataclasses import dataclass
from typing import Literal

import msgspec

from coengage.etcd.client import EtcdClient

STATUS_KEY = "/log/status"


@dataclass(frozen=True)
class ErasureStatus:
    erased_offset: int  # No storage node has an ID or an event of the user deletions up to this offset.
    pending_deletion_count: int = 0
    due_at: float | None = None  # The Unix time by which the oldest pending deletion must be erased.


@dataclass(frozen=True)
class LogStatus:
    segment_count: int
    row_count: int
    byte_count: int  # Of one copy.
    missing_segment_counts: dict[str, int | None]  # By storage node address. None: it did not answer.
    unmerged_byte_count: int = 0
    erasure: ErasureStatus | None = None
    format_version: Literal[1] = 1


async def read_log_status(etcd: EtcdClient) -> LogStatus | None:
    item = await etcd.get(STATUS_KEY)
    return msgspec.json.decode(item.value, type=LogStatus) if item else None

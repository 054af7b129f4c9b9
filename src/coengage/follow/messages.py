"""The one route between a follower and its primary. Later releases must keep speaking version 1 of it."""

from typing import Annotated, Literal, get_args

import numpy as np
import pyarrow as pa
from msgspec import Meta, Struct

from coengage.log.format.records import RecordType
from coengage.log.format.segment import Segment
from coengage.publication.site_role import MAX_URL_BYTES

FOLLOW_PATH = "/v1/log/follow"
MEDIA_TYPE = "application/msgpack"
MAX_PART_BYTES = 32 << 20  # Before compression.

# In the order of their priority. A response ends with the first stream that it can't complete.
Stream = Literal["retraction", "deletion", "hide", "attribute", "event", "import"]
STREAMS: tuple[Stream, ...] = get_args(Stream)
# "freeze" stops the primary's writes for a few seconds. "hand_over" ends them if none followed `complete_revision`,
# and "fence" ends them in any case. "retire" also ends its reads.
Step = Literal["copy", "freeze", "hand_over", "fence", "retire"]
Offset = Annotated[int, Meta(ge=0, lt=1 << 53)]
Url = Annotated[str, Meta(pattern=r"^https?://[!-?A-~]+$", max_length=MAX_URL_BYTES)]  # Without credentials.


def get_record_type(stream: Stream) -> RecordType:
    return RecordType.EVENT if stream == "import" else RecordType(stream)


class Cursor(Struct, frozen=True):
    """The records up to `offset` are copied, and those up to `end_offset` in the slots below `slot`."""

    offset: Offset = 0
    end_offset: Offset = 0
    slot: Annotated[int, Meta(ge=0, le=255)] = 0


class StreamRequest(Struct):
    cursor: Cursor
    max_bytes: Annotated[int, Meta(ge=1, le=MAX_PART_BYTES)]


class FollowRequest(Struct):
    format_version: Literal[1]
    follower_id: Annotated[str, Meta(min_length=1, max_length=64)]
    primary_id: Annotated[str, Meta(description="The cluster that must answer. Empty in the first request.")]
    complete_revision: Annotated[Offset, Meta(description="The follower has all writes up to it.")]
    streams: dict[Stream, StreamRequest]
    step: Step = "copy"
    follower_url: Url | None = None


class Part(Struct):
    """The records of one stream above `first_offset`, up to `last_offset`, in a range of slots."""

    stream: Stream
    first_offset: int  # Exclusive.
    last_offset: int
    slots: tuple[int, int]
    next_cursor: Cursor
    segments: list[Segment]
    blocks: list[memoryview]  # The stored blocks of `segments` that overlap `slots`.

    def select_rows(self, rows: pa.Table) -> pa.Table:
        offsets = rows["offset"].to_numpy()
        is_selected = (offsets > self.first_offset) & (offsets <= self.last_offset)
        return rows if np.all(is_selected) else rows.filter(is_selected)


class FollowResponse(Struct, kw_only=True):
    format_version: Literal[1] = 1
    primary_id: str
    revision: int
    hash_key: bytes
    recoveries: dict[str, int]  # The first offset that each `coengage recover` may have lost, by its key.
    last_version: int
    cut_time_ms: int  # Of the current version, or 0.
    parts: list[Part] = []
    complete_streams: list[Stream] = []  # Up to `revision`.
    error: str | None = None  # Why the next stream is unreadable.
    write_ids: dict[str, bytes] = {}  # Those after the request's `complete_revision`, if all streams are complete.
    is_frozen: bool = False  # Since before `revision`.
    successor_id: str = ""  # Likewise.
    has_later_writes: bool = False  # Than the request's `complete_revision`.
    serving_names: list[str] = []  # After "retire", the servers that have not confirmed it.

    @property
    def is_complete(self) -> bool:
        return len(self.complete_streams) == len(STREAMS)

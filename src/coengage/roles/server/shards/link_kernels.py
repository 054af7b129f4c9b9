"""Kernels that read and write frames on the connections between shards. Each link is named by its descriptor."""

from coengage.jit.arrays import define_view, get_array_address
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.system_calls import SEND_FLAGS, recv, send
from coengage.jit.types import Array, Bytes, Struct, UInt16, UInt32, get_size
from coengage.roles.server.http.openssl import MAX_RECORD_BYTES, decrypt_input, encrypt_output, return_output

PING, READ = range(2)  # Kinds of request frames.
# Kinds of reply frames. A LAGGING replica trails the log, and a DEGRADED one only the changes of some shard.
FRESH, DEGRADED, LAGGING, REFUSED, OVERLOADED = range(5)
MAX_CANDIDATE_COUNT = 8


class FrameHeader(Struct):
    """As in runtime/frames.py."""

    payload_size: UInt32
    call_id: int
    version: int
    shard: UInt16
    kind: UInt16


class Link(Struct):
    is_direct: bool  # Kernels may read and write it.
    is_service: bool  # It receives requests, and not replies.
    accepts_degraded: bool  # Python already knows that the peer is DEGRADED.
    tls_session: int  # Its address, or 0.
    unsent: Bytes  # What Python must write, if the link is among `Links.blocked`.
    outstanding_count: int
    # Of the replies that kernels have handled since Python last reset these.
    reply_count: int
    late_count: int  # After the hedge delay.
    latency_sum: float


class Links(Struct):
    epoll: int
    table: Array[Link]
    candidates: Array[int]  # For each shard, MAX_CANDIDATE_COUNT descriptors or zeros, in order of preference.
    buffer: Bytes
    ciphertext: Bytes
    # Of the link that was read last.
    descriptor: int
    unhandled_input: Bytes
    is_intact: bool  # False after an error, the end of the input, or a part of a TLS record.
    blocked: Array[int]
    blocked_count: int


FRAME_HEADER_SIZE = get_size(FrameHeader)
view_frame_header = define_view(FrameHeader)


@compile_inline
def write_frame_header(frame: Bytes, payload_size: int, call_id: int, version: int, shard: int, kind: int) -> int:
    """Return the size of the frame."""
    header = view_frame_header(frame, 0)
    header.payload_size, header.call_id, header.version = payload_size, call_id, version
    header.shard, header.kind = shard, kind
    return FRAME_HEADER_SIZE + payload_size


@compile_inline
def measure_frame(data: Bytes) -> int:
    """Return the size of the first frame, or 0 if it is incomplete."""
    if len(data) < FRAME_HEADER_SIZE:
        return 0
    size = FRAME_HEADER_SIZE + view_frame_header(data, 0).payload_size
    return size if size <= len(data) else 0


@compile_helper
def read_link(links: Links, descriptor: int) -> None:
    """Set `unhandled_input` to the plaintext that has arrived."""
    size = max(0, recv(descriptor, get_array_address(links.buffer), len(links.buffer) - MAX_RECORD_BYTES, 0))
    links.descriptor, links.is_intact = descriptor, size > 0
    session = links.table[descriptor].tls_session
    if session:
        size, is_data = decrypt_input(session, links.buffer, size)
        links.is_intact &= is_data
    links.unhandled_input = links.buffer[:size]


@compile_helper
def _send_bytes(descriptor: int, data: Bytes) -> Bytes:
    """Return the unsent end of `data`."""
    return data[max(0, send(descriptor, get_array_address(data), len(data), SEND_FLAGS)) :]


@compile_helper
def _write_link(link: Link, descriptor: int, ciphertext: Bytes) -> bool:
    """Send `link.unsent`, and return whether all of it has reached the socket."""
    if not link.tls_session:
        link.unsent = _send_bytes(descriptor, link.unsent)
        return len(link.unsent) == 0
    size = encrypt_output(link.tls_session, get_array_address(link.unsent), len(link.unsent), ciphertext)
    if size == 0:
        return False
    link.unsent, unsent_ciphertext = link.unsent[:0], _send_bytes(descriptor, ciphertext[:size])
    if len(unsent_ciphertext):
        return_output(link.tls_session, unsent_ciphertext)
    return len(unsent_ciphertext) == 0


@compile_helper
def send_frames(links: Links, descriptor: int, frames: Bytes) -> None:
    """Python must call `LinkGroup.flush_links` before `frames` changes, and before anything else is sent."""
    link = links.table[descriptor]
    link.unsent = frames
    if not (link.is_direct and _write_link(link, descriptor, links.ciphertext)):
        links.blocked[links.blocked_count] = descriptor
        links.blocked_count += 1


@compile_helper
def choose_link(links: Links, shard: int) -> int:
    """Return the first of the shard's least busy candidates, or 0."""
    chosen = 0
    for index in range(MAX_CANDIDATE_COUNT * shard, MAX_CANDIDATE_COUNT * (shard + 1)):
        descriptor = links.candidates[index]
        link = links.table[descriptor]
        if link.is_direct and (chosen == 0 or link.outstanding_count < links.table[chosen].outstanding_count):
            chosen = descriptor
    return chosen

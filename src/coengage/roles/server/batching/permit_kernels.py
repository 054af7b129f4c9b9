"""Kernels that check the permit, and send responses under it."""

import time

from coengage.core.clock import CLOCK_ID
from coengage.jit.arrays import get_array_address
from coengage.jit.intrinsics import compile_entry, compile_helper
from coengage.jit.system_calls import clock_gettime
from coengage.jit.types import Array, Bytes, Struct
from coengage.roles.server.http.request_ids import copy_with_request_ids
from coengage.roles.server.http.request_queue import ARRIVAL_TIME_OFFSET, RECORD_SIZE, REPLY_OFFSET, view_reply
from coengage.roles.server.http.socket_kernels import Poller, send_responses
from coengage.roles.server.runtime.metrics import DEGRADED_COLUMN, STALE_COLUMN, add_latencies
from coengage.roles.server.runtime.request_log import SLOW_SECONDS


class Permit(Struct):
    """`version` may answer with the engine's local envelope until `deadline`, unless the ServingState changes."""

    version: int
    deadline: float
    is_stale: bool
    is_degraded: bool
    permitted_state: Bytes
    serving_state: Bytes
    # With `is_degraded`, it also ends when the version's freshness times change, so that no flag outlasts its cause.
    permitted_freshness: Bytes
    freshness: Bytes
    timespec: Array[int]


class Outlet(Struct):
    """What kernels need to send responses to clients."""

    permit: Permit
    poller: Poller
    metrics: Array[int]
    request_id_prefix: Bytes
    id_buffer: Bytes  # For the responses that have a request ID.


@compile_helper
def read_seconds(permit: Permit, clock_id: int) -> float:
    clock_gettime(clock_id, get_array_address(permit.timespec))
    return permit.timespec[0] + 1e-9 * permit.timespec[1]


@compile_helper
def _is_unchanged(permitted: Bytes, current: Bytes) -> bool:
    is_unchanged = True
    for index in range(len(permitted)):
        is_unchanged &= permitted[index] == current[index]
    return is_unchanged


@compile_entry
def is_valid(permit: Permit) -> bool:
    if not _is_unchanged(permit.permitted_state, permit.serving_state):
        return False
    is_in_time = read_seconds(permit, CLOCK_ID) < permit.deadline
    return is_in_time and _is_unchanged(permit.permitted_freshness, permit.freshness)


@compile_helper
def deliver_responses(outlet: Outlet, records: Bytes, vectors: Array[int], degraded_count: int) -> bool:
    """Return whether all were sent. Otherwise, pass the `records` and `vectors` to `ResponseSender.send_responses`."""
    count, now = len(records) // RECORD_SIZE, read_seconds(outlet.permit, time.CLOCK_MONOTONIC)
    outlet.metrics[DEGRADED_COLUMN] += count if outlet.permit.is_degraded else degraded_count
    outlet.metrics[STALE_COLUMN] += count * outlet.permit.is_stale
    if now - view_reply(records, REPLY_OFFSET).arrival_time < SLOW_SECONDS:  # Python logs the ID of a slow request.
        copy_with_request_ids(records, vectors, outlet.request_id_prefix, outlet.id_buffer)
    if send_responses(outlet.poller, records, vectors) < count:
        return False
    outlet.metrics[200] += count
    now = read_seconds(outlet.permit, time.CLOCK_MONOTONIC)
    add_latencies(outlet.metrics, records, RECORD_SIZE, ARRIVAL_TIME_OFFSET, now)
    return True

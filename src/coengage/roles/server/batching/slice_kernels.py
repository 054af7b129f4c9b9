"""The kernels before and after the ranking of one slice of the clients' requests."""

from coengage.jit.intrinsics import compile_entry, compile_helper
from coengage.jit.types import Bytes, Struct
from coengage.retrieval.local_responses import LocalSteps
from coengage.retrieval.response_writer import write_responses
from coengage.retrieval.routing import route_requests
from coengage.roles.server.batching.forward_kernels import Calls, can_forward, forward_requests, select_records
from coengage.roles.server.batching.permit_kernels import deliver_responses, is_valid
from coengage.roles.server.http.request_queue import RECORD_SIZE, REPLY_OFFSET, view_reply
from coengage.roles.server.http.socket_kernels import ALL_READ, receive_requests
from coengage.roles.server.runtime.metrics import BATCH_COLUMN

SLICE_LENGTH = 64  # The responses of this many requests stay in the CPU's cache until they are sent.
NO_PERMIT = -1


class Slice(Struct):
    calls: Calls
    own_records: Bytes
    # The queue's end before the slice was read.
    start_row: int
    id_size: int


@compile_helper
def _route_records(state: Slice, steps: LocalSteps, records: Bytes) -> int:
    calls, router, count = state.calls, steps.router, len(records) // RECORD_SIZE
    if not is_valid(calls.outlet.permit):  # The version must be current after the requests have arrived.
        return NO_PERMIT
    for offset in range(REPLY_OFFSET, len(records), RECORD_SIZE):
        if view_reply(records, offset).min_version > calls.outlet.permit.version:
            return 0
    router.has_unknown_name, state.own_records = False, records
    if route_requests(router, records, RECORD_SIZE, 0) < count or router.has_unknown_name:
        return 0
    if router.own_count < count:
        if not can_forward(calls, router, records):
            return 0
        forward_requests(calls, router, records)
        state.own_records = select_records(records, records, router, router.own_shard)
    calls.outlet.metrics[BATCH_COLUMN] += 1
    return count


@compile_entry
def start_slice(state: Slice, steps: LocalSteps, queue_length: int, arrival_time: float) -> tuple[int, int]:
    """Take the queue's first requests, forward those of other shards, and move the others to the front.

    Return the number of all, which is 0 or NO_PERMIT if Python must handle them, and that of the own shard's.
    An empty queue is first filled from the sockets.
    """
    poller, length = state.calls.outlet.poller, queue_length
    queue = poller.queue
    state.start_row, state.id_size = queue.end_row - queue_length, queue.id_size
    if queue_length == 0:
        is_complete = receive_requests(poller, SLICE_LENGTH, arrival_time) == ALL_READ
        length = queue.end_row - state.start_row
        if not (is_complete and 0 < length <= SLICE_LENGTH):
            return 0, 0
    records = queue.records[RECORD_SIZE * state.start_row :][: RECORD_SIZE * min(length, SLICE_LENGTH)]
    return _route_records(state, steps, records), steps.router.own_count


@compile_entry
def finish_slice(state: Slice, steps: LocalSteps, was_queue_empty: bool) -> bool:
    """Respond from the ranked batch. If all responses were sent, return True, and an empty queue is empty again."""
    outlet = state.calls.outlet
    if len(state.own_records):
        degraded_count = write_responses(steps.context, steps.batch, steps.writer)
        if not deliver_responses(outlet, state.own_records, steps.writer.vectors, degraded_count):
            return False
    if was_queue_empty:
        outlet.poller.queue.end_row, outlet.poller.queue.id_size = state.start_row, state.id_size
    return True

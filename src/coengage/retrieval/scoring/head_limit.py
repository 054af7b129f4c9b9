"""`ranking.head_limit`: a head item waits until the quota of its rank admits it, or no other candidate remains."""

from coengage.config.fusion import CANDIDATE_COUNT
from coengage.jit.arrays import copy_elements
from coengage.jit.intrinsics import compile_helper
from coengage.jit.memory import allocate_array
from coengage.jit.types import Int32, UInt8, UInt32
from coengage.live.items import LiveItems, is_bit_set, set_bit
from coengage.retrieval.attributes.matching import admit_item
from coengage.retrieval.context import Context, HeadQueue, RequestState
from coengage.retrieval.requests import ALL_SOURCES
from coengage.retrieval.scoring.filters import MAX_HEAD_ITEM_COUNT, get_head_quota


def create_head_queue(items: LiveItems) -> HeadQueue:
    return HeadQueue(
        keys=allocate_array(UInt32, MAX_HEAD_ITEM_COUNT),
        values=allocate_array(Int32, MAX_HEAD_ITEM_COUNT),
        members=allocate_array(UInt8, len(items.blocked)),
        input_keys=allocate_array(UInt32, CANDIDATE_COUNT),
        input_values=allocate_array(Int32, CANDIDATE_COUNT),
    )


@compile_helper
def clear_head_queue(queue: HeadQueue) -> None:
    for row in range(queue.end):
        set_bit(queue.members, queue.keys[row], False)
    queue.start = queue.end = queue.appended_count = 0


@compile_helper
def _append_result(context: Context, request: RequestState, key: int, value: int) -> bool:
    """Append a result with at most its predecessor's score. Return false if `max_per_value` rejects it."""
    if context.conditions.limited_attributes != 0 and not admit_item(context.conditions, key):
        return False
    rank = request.result_count
    if rank != 0:
        value = min(value, request.result_values[rank - 1]) & ~ALL_SOURCES | value & ALL_SOURCES
    request.result_keys[rank], request.result_values[rank], request.result_count = key, value, rank + 1
    return True


@compile_helper
def append_queued_items(context: Context, request: RequestState, limit: float) -> None:
    """Move head items from the queue to the results, while their share stays within `limit`."""
    queue = context.head_queue
    while (
        queue.start < queue.end
        and request.result_count < request.options.count
        and queue.appended_count < get_head_quota(limit, request.result_count + 1)
    ):
        queue.appended_count += _append_result(context, request, queue.keys[queue.start], queue.values[queue.start])
        queue.start += 1


@compile_helper
def append_within_head_limit(context: Context, request: RequestState, length: int) -> None:
    """Append or enqueue the `length` candidates that follow the request's results."""
    queue = context.head_queue
    copy_elements(queue.input_keys, request.result_keys[request.result_count :], length)
    copy_elements(queue.input_values, request.result_values[request.result_count :], length)
    for row in range(length):
        key, value = queue.input_keys[row], queue.input_values[row]
        if request.result_count == request.options.count:
            return
        if not is_bit_set(context.head_items, key):
            _append_result(context, request, key, value)
        elif not is_bit_set(queue.members, key):
            set_bit(queue.members, key, True)
            queue.keys[queue.end], queue.values[queue.end] = key, value
            queue.end += 1
        append_queued_items(context, request, context.ranking.head_limit)

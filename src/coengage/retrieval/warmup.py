"""Compiles the serving kernels, or loads them from the cache, before the first request needs them."""

import inspect
from typing import Any

import numba

from coengage.core.ids import hash_rows
from coengage.core.intrinsics import get_address
from coengage.core.rows import Rows
from coengage.retrieval.live_updates import apply_event_records, remove_live_user, set_new_item_hidden
from coengage.retrieval.planning import plan_id_reads, plan_list_reads, plan_profile_reads
from coengage.retrieval.ranking import rank_requests
from coengage.retrieval.response_json import attach_remote_ids, write_responses
from coengage.retrieval.shard_reads import answer_message
from coengage.retrieval.texts import encode_texts

_SCALAR_KERNELS: tuple[Any, ...] = (
    *(plan_profile_reads, answer_message, plan_list_reads, rank_requests, plan_id_reads, attach_remote_ids),
    *(write_responses, apply_event_records, remove_live_user, set_new_item_hidden),
)


def compile_kernels() -> None:
    for kernel in _SCALAR_KERNELS:
        parameters = inspect.signature(kernel).parameters.values()
        kernel.compile(tuple(numba.typeof(parameter.annotation()) for parameter in parameters))
    for buffer in (b"", bytearray(), memoryview(b""), memoryview(bytearray())):
        get_address(buffer)
    ids = Rows.from_buffers([b"id"])
    encode_texts(ids)
    hash_rows(ids, 0)

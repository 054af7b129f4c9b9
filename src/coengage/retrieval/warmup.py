"""Compiles the serving kernels, or loads them from the cache, before the first request needs them."""

import contextlib
import pickle
import subprocess
import sys
from collections.abc import Iterator
from typing import Any

import numpy as np

from coengage.core.ids import hash_rows
from coengage.core.rows import Rows
from coengage.index.encoded_ids import encode_ids
from coengage.jit.compile import get_declared_types
from coengage.jit.intrinsics import get_address
from coengage.live.changes import take_changes
from coengage.live.counter_parts import add_counts, merge_own_rows, store_parts, subtract_counts
from coengage.live.counters import load_item_counts
from coengage.live.event_columns import intern_event_items, resolve_events
from coengage.live.frame_encoding import join_planes, split_planes
from coengage.live.frames import intern_new_ids
from coengage.live.item_queue_updates import add_queue_entries, remove_queue_entries
from coengage.live.items import write_new_ids
from coengage.live.pool_updates import add_pool_entries, remove_pool_entries
from coengage.live.removed_items import count_item_users, store_removed_words, update_orphans
from coengage.live.user_deletions import delete_users
from coengage.live.user_updates import apply_user_events
from coengage.live.users import write_ring_ends
from coengage.live.word_tables import load_groups, load_words, replace_groups, shift_times, store_words
from coengage.live.writer import set_items_hidden
from coengage.retrieval.attributes.updates import apply_attribute_rows, load_built_names, load_registered_items
from coengage.retrieval.batch_ranking import rank_requests
from coengage.retrieval.completeness import lacks_records_for_terms
from coengage.retrieval.graph_reads import write_degrees, write_ids, write_list, write_nodes
from coengage.retrieval.planning import choose_seeds, open_batch
from coengage.retrieval.response_writer import write_responses
from coengage.retrieval.result_messages import read_results, write_results
from coengage.retrieval.routing import PACKED_REQUEST, route_requests

_WORD_KERNELS = load_words, store_words, load_groups, replace_groups, shift_times, split_planes, join_planes
_REMOVAL_KERNELS = count_item_users, store_removed_words, update_orphans
# The groups take similar times to compile.
KERNEL_GROUPS: tuple[tuple[Any, ...], ...] = (
    (rank_requests,),
    (open_batch, choose_seeds, write_nodes, write_ids, write_degrees, write_list, resolve_events),
    (route_requests, write_responses, read_results, write_results, intern_event_items, write_ring_ends),
    (apply_user_events, delete_users, set_items_hidden, write_new_ids, intern_new_ids),
    (add_pool_entries, remove_pool_entries, add_queue_entries, remove_queue_entries, take_changes, *_WORD_KERNELS),
    (load_item_counts, add_counts, subtract_counts, merge_own_rows, store_parts, *_REMOVAL_KERNELS),
    (apply_attribute_rows, load_built_names, load_registered_items, lacks_records_for_terms),
)


def _compile_group(group: tuple[Any, ...]) -> None:
    for kernel in group:
        kernel.compile(get_declared_types(kernel))


def is_compiled(kernel: Any) -> bool:
    """Return whether `kernel` is loaded, or is cached for this CPU."""
    if kernel.signatures:
        return True
    try:
        keys = kernel._cache._cache_file._load_index()
    except (OSError, EOFError, pickle.UnpicklingError):
        return False
    return any(target == kernel.targetctx.codegen().magic_tuple() for _, target, _ in keys)


@contextlib.contextmanager
def compile_in_background() -> Iterator[None]:
    """Fill a cold cache in subprocesses while the body runs. A process compiles one kernel at a time."""
    with contextlib.ExitStack() as stack:
        processes = []
        for index, group in enumerate(KERNEL_GROUPS):
            if not all(map(is_compiled, group)):
                # If a subprocess fails, the first call of its kernel compiles it and reports the error.
                command = [sys.executable, "-P", "-m", __name__, str(index)]
                processes.append(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)))
                stack.callback(processes[-1].kill)
        yield
        for process in processes:
            process.wait()


def compile_event_loop_kernels() -> None:
    """Call this before any thread compiles. A first call from the event loop would wait for numba's global lock."""
    for buffer in (b"", bytearray(), memoryview(b""), memoryview(bytearray()), np.zeros(1, PACKED_REQUEST)):
        get_address(buffer)
        hash_rows(Rows(np.zeros(1, np.int64), np.frombuffer(buffer, np.uint8)), 0)


def compile_kernels() -> None:
    compile_event_loop_kernels()
    for group in KERNEL_GROUPS:
        _compile_group(group)
    encode_ids(Rows.from_buffers([b"id"]))


if __name__ == "__main__":
    _compile_group(KERNEL_GROUPS[int(sys.argv[1])])

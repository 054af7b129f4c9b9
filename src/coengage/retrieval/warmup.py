"""Compiles the serving kernels, or loads them from the cache, before the first request needs them."""

import contextlib
import inspect
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numba
import numpy as np

from coengage.core.ids import hash_rows
from coengage.core.rows import Rows
from coengage.index.texts import encode_texts
from coengage.jit.intrinsics import get_address
from coengage.retrieval.live_updates import apply_event_records, remove_live_user, set_new_item_hidden
from coengage.retrieval.planning import PACKED_REQUEST, plan_id_reads, plan_list_reads, plan_profile_reads
from coengage.retrieval.ranking import rank_requests
from coengage.retrieval.response_json import attach_remote_ids, write_responses
from coengage.retrieval.shard_reads import answer_message

_SCALAR_KERNELS: tuple[Any, ...] = (
    *(plan_profile_reads, answer_message, plan_list_reads, rank_requests, plan_id_reads, attach_remote_ids),
    *(write_responses, apply_event_records, remove_live_user, set_new_item_hidden),
)
_LARGE_KERNELS: tuple[Any, ...] = rank_requests, answer_message  # Each takes a third of the compile time.


def _compile_scalar_kernel(kernel: Any) -> None:
    parameters = inspect.signature(kernel).parameters.values()
    kernel.compile(tuple(numba.typeof(parameter.annotation()) for parameter in parameters))


def _is_compiled(kernel: Any) -> bool:
    return bool(kernel.signatures) or any(Path(kernel.stats.cache_path).glob(f"*.{kernel.__name__}-*.nbi"))


@contextlib.contextmanager
def compile_in_background() -> Iterator[None]:
    """Fill a cold cache in subprocesses while the body runs. A process compiles one kernel at a time."""
    groups = [*([kernel] for kernel in _LARGE_KERNELS), set(_SCALAR_KERNELS) - set(_LARGE_KERNELS)]
    with contextlib.ExitStack() as stack:
        processes = []
        for group in () if numba.config.DISABLE_JIT else groups:
            if names := [kernel.__name__ for kernel in group if not _is_compiled(kernel)]:
                # If a subprocess fails, the first call of its kernel compiles it and reports the error.
                command = [sys.executable, "-P", "-m", __name__, *names]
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
    for kernel in _SCALAR_KERNELS:
        _compile_scalar_kernel(kernel)
    encode_texts(Rows.from_buffers([b"id"]))


if __name__ == "__main__":
    for name in sys.argv[1:]:
        _compile_scalar_kernel(globals()[name])

"""Sends and receives TLS records without the GIL.

The `ssl` module acquires the GIL after every received record of 16 KiB, and so waits for every busy thread.
"""

import numpy as np
from numba import types
from numpy.typing import NDArray

from coengage.jit.intrinsics import compile_entry
from coengage.transport.openssl import clear_errors, declare_function, read_session, write_session

FINISHED, FAILED, TIMED_OUT = range(3)
_MAX_CALL_BYTES = 64 << 10
_SSL_ERROR_WANT_READ, _SSL_ERROR_WANT_WRITE = 2, 3
_POLLIN, _POLLOUT = 1, 4

_get_error = declare_function("SSL_get_error", types.int32(types.int64, types.int32))
_poll = declare_function("poll", types.int32(types.int64, types.int64, types.int32))


@compile_entry
def transfer_records(
    session: int, descriptor: int, is_sending: bool, address: int, size: int, timeout_ms: int, state: NDArray[np.int64]
) -> int:
    """Transfer the `size` bytes at `address`. `state` holds a running byte count, then space for a `struct pollfd`."""
    end = address + size
    while address < end:
        clear_errors()
        call_size = min(end - address, _MAX_CALL_BYTES)
        result = write_session(session, address, call_size) if is_sending else read_session(session, address, call_size)
        if result > 0:
            address += result
            state[0] += result
            continue
        error = _get_error(session, result)
        if error != _SSL_ERROR_WANT_READ and error != _SSL_ERROR_WANT_WRITE:
            clear_errors()
            return FAILED
        state[1] = descriptor | (_POLLIN if error == _SSL_ERROR_WANT_READ else _POLLOUT) << 32
        if _poll(np.int64(state.ctypes.data) + 8, 1, timeout_ms) == 0:
            return TIMED_OUT
    return FINISHED

"""Lets kernels encrypt and decrypt with a session of the `ssl` module.

See journal/decisions/requests/request-styles.md.
"""

import ssl

from numba import types

from coengage.jit.arrays import get_array_address
from coengage.jit.intrinsics import compile_helper
from coengage.jit.types import Bytes
from coengage.transport.openssl import capture_session, clear_errors, declare_function, read_session, write_session

MAX_RECORD_BYTES = 16 << 10
OUTPUT_CAPACITY = 2 * MAX_RECORD_BYTES  # One encrypted record, and a key update that may precede it.
_INT, _LONG = types.int32, types.int64

_get_read_bio = declare_function("SSL_get_rbio", _LONG(_LONG))
_get_write_bio = declare_function("SSL_get_wbio", _LONG(_LONG))
_read_bio = declare_function("BIO_read", _INT(_LONG, _LONG, _INT))
_write_bio = declare_function("BIO_write", _INT(_LONG, _LONG, _INT))
_count_pending_bytes = declare_function("BIO_ctrl_pending", _LONG(_LONG))


def create_session(
    context: ssl.SSLContext, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO
) -> tuple[ssl.SSLObject, int]:
    """Return a session, and its address for the kernels or 0."""
    is_server = context.protocol != ssl.PROTOCOL_TLS_CLIENT
    return capture_session(lambda: context.wrap_bio(incoming, outgoing, server_side=is_server))


@compile_helper
def decrypt_input(session: int, buffer: Bytes, size: int) -> tuple[int, bool]:
    """Replace the first `size` bytes of `buffer` with plaintext. Return its size, and whether every record was data.

    `buffer` needs MAX_RECORD_BYTES beyond `size`, for a record that began in earlier input.
    """
    bio, plaintext_size = _get_read_bio(session), 0
    _write_bio(bio, get_array_address(buffer), size)
    while _count_pending_bytes(bio):
        record_size = read_session(session, get_array_address(buffer[plaintext_size:]), len(buffer) - plaintext_size)
        if record_size <= 0:
            clear_errors()
            return plaintext_size, False
        plaintext_size += record_size
    return plaintext_size, True


@compile_helper
def encrypt_output(session: int, address: int, size: int, buffer: Bytes) -> int:
    """Write the record of the plaintext at `address` to `buffer`. Return its size, or 0 if Python must encrypt it."""
    bio = _get_write_bio(session)
    if not 0 < size <= MAX_RECORD_BYTES or _count_pending_bytes(bio) or write_session(session, address, size) <= 0:
        clear_errors()
        return 0
    return _read_bio(bio, get_array_address(buffer), len(buffer))


@compile_helper
def return_output(session: int, ciphertext: Bytes) -> None:
    """Leave the unsent end of a record to the session's next write in Python."""
    _write_bio(_get_write_bio(session), get_array_address(ciphertext), len(ciphertext))

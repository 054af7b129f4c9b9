"""Lets kernels encrypt and decrypt with a session of the `ssl` module.

See journal/decisions/requests/request-styles.md.

It uses only OpenSSL's documented functions. The `ssl` module still configures, negotiates and frees each session.
"""

import _ssl
import ctypes
import functools
import ssl
import threading
from typing import Any

from llvmlite import binding
from numba import types

from coengage.jit.arrays import get_array_address
from coengage.jit.intrinsics import compile_helper
from coengage.jit.types import Bytes

MAX_RECORD_BYTES = 16 << 10
OUTPUT_CAPACITY = 2 * MAX_RECORD_BYTES  # One encrypted record, and a key update that may precede it.
_CRYPTO_EX_INDEX_SSL = 0
_INT, _LONG = types.int32, types.int64
# A Python that links OpenSSL statically exports none of its functions. Its sessions then have the address 0.
_LIBRARY = ctypes.CDLL(getattr(_ssl, "__file__", None))
_newest_session = threading.local()


def _declare_function(name: str, signature: Any) -> Any:
    function = getattr(_LIBRARY, name, _LIBRARY.abort)
    binding.add_symbol(f"coengage_{name}", ctypes.cast(function, ctypes.c_void_p).value)
    return types.ExternalFunction(f"coengage_{name}", signature)


_get_read_bio = _declare_function("SSL_get_rbio", _LONG(_LONG))
_get_write_bio = _declare_function("SSL_get_wbio", _LONG(_LONG))
_read_session = _declare_function("SSL_read", _INT(_LONG, _LONG, _INT))
_write_session = _declare_function("SSL_write", _INT(_LONG, _LONG, _INT))
_read_bio = _declare_function("BIO_read", _INT(_LONG, _LONG, _INT))
_write_bio = _declare_function("BIO_write", _INT(_LONG, _LONG, _INT))
_count_pending_bytes = _declare_function("BIO_ctrl_pending", _LONG(_LONG))
_clear_errors = _declare_function("ERR_clear_error", types.void())


def _record_session(address: int) -> None:
    _newest_session.address = address


@functools.cache
def _observe_new_sessions() -> object:
    """Have OpenSSL report the address of each session that it creates. Return the callback, to keep it alive."""
    callback = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(_record_session)
    if register := getattr(_LIBRARY, "CRYPTO_get_ex_new_index", None):
        register(_CRYPTO_EX_INDEX_SSL, ctypes.c_long(0), None, callback, None, None)
    return callback


def create_session(
    context: ssl.SSLContext, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO
) -> tuple[ssl.SSLObject, int]:
    """Return a server's session, and its address for the kernels or 0."""
    _observe_new_sessions()
    _newest_session.address = 0
    return context.wrap_bio(incoming, outgoing, server_side=True), _newest_session.address


@compile_helper
def decrypt_input(session: int, buffer: Bytes, size: int) -> tuple[int, bool]:
    """Replace the first `size` bytes of `buffer` with plaintext. Return its size, and whether every record was data.

    `buffer` needs MAX_RECORD_BYTES beyond `size`, for a record that began in earlier input.
    """
    bio, plaintext_size = _get_read_bio(session), 0
    _write_bio(bio, get_array_address(buffer), size)
    while _count_pending_bytes(bio):
        record_size = _read_session(session, get_array_address(buffer[plaintext_size:]), len(buffer) - plaintext_size)
        if record_size <= 0:
            _clear_errors()
            return plaintext_size, False
        plaintext_size += record_size
    return plaintext_size, True


@compile_helper
def encrypt_output(session: int, address: int, size: int, buffer: Bytes) -> int:
    """Write the record of the plaintext at `address` to `buffer`. Return its size, or 0 if Python must encrypt it."""
    bio = _get_write_bio(session)
    if not 0 < size <= MAX_RECORD_BYTES or _count_pending_bytes(bio) or _write_session(session, address, size) <= 0:
        _clear_errors()
        return 0
    return _read_bio(bio, get_array_address(buffer), len(buffer))


@compile_helper
def return_output(session: int, ciphertext: Bytes) -> None:
    """Leave the unsent end of a record to the session's next write in Python."""
    _write_bio(_get_write_bio(session), get_array_address(ciphertext), len(ciphertext))

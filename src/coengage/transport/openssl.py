"""Gives kernels access to the sessions of the `ssl` module, which still configures, negotiates and frees them.

It uses only OpenSSL's documented functions. A Python that links OpenSSL statically exports none of them, and its
sessions then have the address 0.
"""

import _ssl
import ctypes
import functools
import threading
from collections.abc import Callable
from typing import Any, TypeVar

from llvmlite import binding
from numba import types

Session = TypeVar("Session")

_CRYPTO_EX_INDEX_SSL = 0
_LIBRARY = ctypes.CDLL(getattr(_ssl, "__file__", None))
_newest_session = threading.local()


def declare_function(name: str, signature: Any) -> Any:
    """Return a function of OpenSSL or of the C library that kernels can call."""
    function = getattr(_LIBRARY, name, _LIBRARY.abort)
    binding.add_symbol(f"coengage_{name}", ctypes.cast(function, ctypes.c_void_p).value)
    return types.ExternalFunction(f"coengage_{name}", signature)


read_session = declare_function("SSL_read", types.int32(types.int64, types.int64, types.int32))
write_session = declare_function("SSL_write", types.int32(types.int64, types.int64, types.int32))
clear_errors = declare_function("ERR_clear_error", types.void())


def _record_session(address: int) -> None:
    _newest_session.address = address


_SESSION_CALLBACK = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(_record_session)


@functools.cache
def _observe_new_sessions() -> None:
    """Have OpenSSL report the address of each session that it creates."""
    if register := getattr(_LIBRARY, "CRYPTO_get_ex_new_index", None):
        register(_CRYPTO_EX_INDEX_SSL, ctypes.c_long(0), None, _SESSION_CALLBACK, None, None)


def capture_session(create_session: Callable[[], Session]) -> tuple[Session, int]:
    """Return `create_session()`, and the address of its session or 0."""
    _observe_new_sessions()
    _newest_session.address = 0
    return create_session(), _newest_session.address

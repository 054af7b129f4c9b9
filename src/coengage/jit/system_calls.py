"""Functions of the C library that kernels call. A pointer is an int64."""

import platform
import socket

from numba import types

# The size of `struct epoll_event`, which is packed on x86-64 only. Its last 8 bytes are the caller's data.
EVENT_SIZE = 12 if platform.machine() == "x86_64" else 16
EPOLL_CTL_MOD = 3
SEND_FLAGS = int(socket.MSG_NOSIGNAL)
_INT, _LONG = types.int32, types.int64

epoll_wait = types.ExternalFunction("epoll_wait", _INT(_INT, _LONG, _INT, _INT))
epoll_ctl = types.ExternalFunction("epoll_ctl", _INT(_INT, _INT, _INT, _LONG))
recv = types.ExternalFunction("recv", _LONG(_INT, _LONG, _LONG, _INT))
send = types.ExternalFunction("send", _LONG(_INT, _LONG, _LONG, _INT))
writev = types.ExternalFunction("writev", _LONG(_INT, _LONG, _INT))
shutdown = types.ExternalFunction("shutdown", _INT(_INT, _INT))
clock_gettime = types.ExternalFunction("clock_gettime", _INT(_INT, _LONG))

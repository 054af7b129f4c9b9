"""What Linux knows about a TCP connection."""

import ctypes
import socket
import struct
from typing import NamedTuple

_TCP_INFO = struct.Struct("B43xI4xI")  # `tcpi_state`, `tcpi_last_data_sent` and `tcpi_last_data_recv`.
_ESTABLISHED = 1
_getsockopt, _INFO = ctypes.PyDLL(None).getsockopt, ctypes.create_string_buffer(_TCP_INFO.size)
_ARGUMENTS = int(socket.IPPROTO_TCP), int(socket.TCP_INFO), _INFO, ctypes.pointer(ctypes.c_uint32(_TCP_INFO.size))


class TcpState(NamedTuple):
    is_established: bool  # False once either side has closed or half-closed it.
    output_age: float  # The seconds since data was last sent, or else since the TCP handshake.
    input_age: float


CLOSED_STATE = TcpState(False, 0.0, 0.0)


def read_tcp_state(descriptor: int) -> TcpState:
    """Only the event loop may call this. uvloop's `getsockopt` would create a socket object for each call."""
    if _getsockopt(descriptor, *_ARGUMENTS):
        return CLOSED_STATE
    state, output_age_ms, input_age_ms = _TCP_INFO.unpack(_INFO)
    return TcpState(state == _ESTABLISHED, output_age_ms / 1000, input_age_ms / 1000)

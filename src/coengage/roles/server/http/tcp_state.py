"""What Linux knows about a TCP connection."""

import socket
import struct
from typing import NamedTuple

_TCP_INFO = struct.Struct("B43xI4xI")  # `tcpi_state`, `tcpi_last_data_sent` and `tcpi_last_data_recv`.
_ESTABLISHED = 1


class TcpState(NamedTuple):
    is_established: bool  # False once either side has closed or half-closed it.
    output_age: float  # The seconds since data was last sent, or else since the TCP handshake.
    input_age: float


def read_tcp_state(connection: socket.socket) -> TcpState:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    state, output_age_ms, input_age_ms = _TCP_INFO.unpack(info)
    return TcpState(state == _ESTABLISHED, output_age_ms / 1000, input_age_ms / 1000)

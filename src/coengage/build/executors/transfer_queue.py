"""Gives each transfer to the first of its peers that is idle, so that a slower peer gets less of the work.

Transfers start in the order of their arrival. So one task receives its rows and computes while the next one waits,
instead of all waiting and then all computing. See journal/decisions/build/build-transfers.md.
"""

import asyncio
import math
import statistics
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NoReturn

from coengage.transport.files.client import CopyError
from coengage.transport.hedging import PeerError
from coengage.transport.transfers.client import Meter

POLL_INTERVAL = 0.1
_MIN_REQUEST_LIMIT = 16  # Over all peers. Each peer gets at least one request at a time.
_REQUEST_SECONDS = 0.2  # A request's size follows its peer's rate, to take this long.
_MIN_REQUEST_BYTES = 64 << 10
_INITIAL_RATE = 2e6  # Bytes per second.
_AVERAGING_SECONDS = 0.5
_SLOW_RATE_SHARE = 0.2  # Of the median peer's rate.
_BLOCKING_SECONDS = 2.0
_AVOIDANCE_SECONDS = 5.0  # After a late or failed request, a peer gets only transfers that no better peer can take.


@dataclass(eq=False)
class Transfer:
    send: Callable[[str, Meter, list[Any]], Awaitable[Sequence[Any]]]  # Returns one result for each argument.
    argument: Any
    peers: Sequence[str]  # Any one of them will do. If several are idle, the first is chosen.
    size: float  # An estimate, in bytes.
    is_batched: bool = False  # Whether it may share a request. All such transfers of a queue have the same `send`.
    created_at: float = field(default_factory=time.monotonic)
    result: asyncio.Future[Any] = field(default_factory=asyncio.Future)
    errors: dict[str, PeerError] = field(default_factory=dict)  # By peer.
    requests: dict[str, "_Request"] = field(default_factory=dict)  # The running ones, by peer.


@dataclass(eq=False)
class _Request:
    transfers: list[Transfer]
    meter: Meter = field(default_factory=Meter)
    started_at: float = field(default_factory=time.monotonic)
    # Polls measure its age, so that a pause of this process makes no request late.
    poll_count: int = 0
    last_progress_poll: int = 0
    is_late: bool = False  # Other peers may then repeat its transfers.


@dataclass
class _Peer:
    transfers: dict[Transfer, None] = field(default_factory=dict)  # The unfinished ones, oldest first.
    requests: dict[_Request, asyncio.Task[Sequence[Any]]] = field(default_factory=dict)
    rate: float = _INITIAL_RATE  # While it has requests.
    measured_at: float = 0.0
    avoided_until: float = 0.0

    def measure_rate(self) -> None:
        """Call this before each change of `requests`."""
        start_time, self.measured_at, byte_count = self.measured_at, time.monotonic(), 0
        for request in self.requests:
            if new_bytes := request.meter.take_new_bytes():
                request.last_progress_poll = request.poll_count
            byte_count += new_bytes
        if self.requests:
            seconds = max(self.measured_at - start_time, 1e-3)
            self.rate += (byte_count / seconds - self.rate) * -math.expm1(-seconds / _AVERAGING_SECONDS)


class TransferQueue:
    def __init__(self, hedge_delay: float = 1.0) -> None:
        """A request is late after `hedge_delay` seconds without progress, or half of that at a slow peer."""
        self.healthy: frozenset[str] = frozenset()  # Other peers are avoided, and their requests are late.
        self._hedge_polls = hedge_delay / POLL_INTERVAL
        self._peers: dict[str, _Peer] = defaultdict(_Peer)
        self._poll_task: asyncio.Task[NoReturn] | None = None  # It runs while there are callers.
        self._caller_count = 0

    async def run_transfers(self, transfers: Sequence[Transfer]) -> list[Any]:
        """Return the results, or raise PeerError once all peers of a transfer have failed."""
        addresses = dict.fromkeys(address for transfer in transfers for address in transfer.peers)
        for transfer in transfers:
            for address in transfer.peers:
                self._peers[address].transfers[transfer] = None
        self._caller_count += 1
        self._poll_task = self._poll_task or asyncio.create_task(self._poll_requests())
        try:
            for address in addresses:
                self._start_requests(address)
            return await asyncio.gather(*(transfer.result for transfer in transfers))
        finally:
            for transfer in transfers:
                transfer.result.cancel()
                self._remove_transfer(transfer)
            self._caller_count -= 1
            if not self._caller_count and self._poll_task:
                self._poll_task.cancel()
                self._poll_task = None

    def list_blocking_peers(self) -> list[str]:
        """Return the avoided peers that have kept a transfer without another peer waiting for _BLOCKING_SECONDS."""
        now = time.monotonic()
        return [
            address
            for address, peer in self._peers.items()
            if peer.avoided_until > now
            and any(len(part.peers) == 1 and now - part.created_at > _BLOCKING_SECONDS for part in peer.transfers)
        ]

    def _remove_transfer(self, transfer: Transfer) -> None:
        """Also abort the requests that have no other unfinished transfer."""
        for address in transfer.peers:
            self._peers[address].transfers.pop(transfer, None)
        for address, request in transfer.requests.items():
            if all(other.result.done() for other in reversed(request.transfers)):
                self._peers[address].requests[request].cancel()

    def _is_preferred(self, address: str) -> bool:
        return address in self.healthy and self._peers[address].avoided_until < time.monotonic()

    def _can_start(self, transfer: Transfer, address: str) -> bool:
        if transfer.result.done() or not all(request.is_late for request in transfer.requests.values()):
            return False
        untried = [peer for peer in transfer.peers if peer not in transfer.errors and peer not in transfer.requests]
        return address in untried and (self._is_preferred(address) or not any(map(self._is_preferred, untried)))

    def _select_transfers(self, address: str, max_bytes: float) -> list[Transfer]:
        selected: list[Transfer] = []
        for transfer in self._peers[address].transfers:
            if self._can_start(transfer, address):
                max_bytes -= transfer.size
                if selected and (max_bytes < 0 or not (transfer.is_batched and selected[0].is_batched)):
                    break
                selected.append(transfer)
        return selected

    def _start_requests(self, address: str) -> None:
        peer, request_limit = self._peers[address], math.ceil(_MIN_REQUEST_LIMIT / max(len(self.healthy), 1))
        max_bytes = max(peer.rate * _REQUEST_SECONDS / request_limit, _MIN_REQUEST_BYTES)
        while len(peer.requests) < request_limit and (transfers := self._select_transfers(address, max_bytes)):
            peer.measure_rate()
            request = _Request(transfers)
            for transfer in transfers:
                transfer.requests[address] = request
            peer.requests[request] = task = asyncio.create_task(self._send_request(address, request))
            task.add_done_callback(partial(self._finish_request, address, request))

    async def _send_request(self, address: str, request: _Request) -> Sequence[Any]:
        arguments = [transfer.argument for transfer in request.transfers]
        return await request.transfers[0].send(address, request.meter, arguments)

    def _finish_request(self, address: str, request: _Request, task: asyncio.Task[Sequence[Any]]) -> None:
        peer, error = self._peers[address], None if task.cancelled() else task.exception()
        peer.measure_rate()
        del peer.requests[request]
        for index, transfer in enumerate(request.transfers):
            del transfer.requests[address]
            if transfer.result.done():
                continue
            if error:
                self._record_error(address, transfer, error, len(request.transfers) > 1)
            elif not task.cancelled():
                transfer.result.set_result(task.result()[index])
                self._remove_transfer(transfer)
        for other_address in list(self._peers) if error else [address]:
            self._start_requests(other_address)

    def _record_error(self, address: str, transfer: Transfer, error: BaseException, was_batched: bool) -> None:
        if not isinstance(error, PeerError):
            transfer.result.set_exception(error)
        elif isinstance(error, CopyError) and was_batched:
            transfer.is_batched = False  # One bad copy fails a whole request, and each peer may lack a different file.
        else:
            transfer.errors[address] = error
            self._peers[address].avoided_until = time.monotonic() + _AVOIDANCE_SECONDS
            if transfer.errors.keys() >= set(transfer.peers):
                transfer.result.set_exception(PeerError("; ".join(map(str, transfer.errors.values()))))

    async def _poll_requests(self) -> NoReturn:
        while True:
            await asyncio.sleep(POLL_INTERVAL)
            busy_peers = {address: peer for address, peer in self._peers.items() if peer.requests}
            for peer in busy_peers.values():
                peer.measure_rate()
            for address, peer in busy_peers.items():
                for request in peer.requests:
                    request.poll_count += 1
                    if not request.is_late and (address not in self.healthy or self._is_slow(peer, request)):
                        request.is_late, peer.avoided_until = True, time.monotonic() + _AVOIDANCE_SECONDS
            for address in list(self._peers):
                self._start_requests(address)

    def _is_slow(self, peer: _Peer, request: _Request) -> bool:
        if request.poll_count - request.last_progress_poll > self._hedge_polls:
            return True
        if request.poll_count <= self._hedge_polls / 2:
            return False
        # Only peers that have shared this worker's link with the request are comparable.
        rates = [other.rate for other in self._peers.values() if other.measured_at >= request.started_at]
        return peer.rate < _SLOW_RATE_SHARE * statistics.median_high(rates)

"""Keeps a client's writes in the order in which its calls ended. See journal/decisions/log/write-order.md.

All attempts of a call have one write ID, which the cluster saves at most once. If the call fails, an attempt may
still be under way, so the client has the cluster cancel that ID before it sends another write.
"""

import contextlib
import mmap
import os
import time
from collections.abc import AsyncIterator

import msgspec

from coengage.client.connection import Endpoint, Request
from coengage.client.failover import EndpointPool
from coengage.core.errors import CoengageError, InvalidInputError
from coengage.core.results import CurrentTime
from coengage.core.write_ids import MAX_CANCELLED_IDS, WRITE_ID_LENGTH, generate_write_id

MAX_WRITE_SECONDS = 600.0  # The cluster stores each write ID until its deadline.
_CANCEL_HEDGE_SECONDS = 0.4
_SLOT_COUNT = 1024
_EMPTY_SLOT, _EMPTY_TABLE = bytes(WRITE_ID_LENGTH), bytes(_SLOT_COUNT * WRITE_ID_LENGTH)
_SLOTS = [slice(start, start + WRITE_ID_LENGTH) for start in range(0, len(_EMPTY_TABLE), WRITE_ID_LENGTH)]


class SharedIdSet:
    """Write IDs in memory that forked processes share. It has no lock, because a killed process would keep that."""

    def __init__(self) -> None:
        self._tables = [mmap.mmap(-1, len(_EMPTY_TABLE))]

    def add_id(self, write_id: str) -> None:
        first_index = int.from_bytes(os.urandom(2)) % _SLOT_COUNT  # Concurrent processes start at different slots.
        for table in self._tables:
            for slot in _SLOTS[first_index:] + _SLOTS[:first_index]:
                if table[slot] == _EMPTY_SLOT:
                    table[slot] = write_id.encode()
                    return
        self._tables.append(mmap.mmap(-1, len(_EMPTY_TABLE)))
        self.add_id(write_id)

    def list_ids(self) -> list[str]:
        """Omit an ID that another process is still writing or clearing."""
        values = (table[slot] for table in self._tables if table[:] != _EMPTY_TABLE for slot in _SLOTS)
        return [value.decode() for value in values if 0 not in value]

    def remove_ids(self, write_ids: list[str]) -> None:
        values = {write_id.encode() for write_id in write_ids}
        for table in self._tables:
            for slot in _SLOTS:
                if table[slot] in values:
                    table[slot] = _EMPTY_SLOT


class WriteOrder:
    def __init__(self, pool: EndpointPool) -> None:
        self._pool, self._failed_ids = pool, SharedIdSet()

    async def read_time(self, timeout: float, hedge_delay: float, started_at: float) -> tuple[int, Endpoint]:
        """Return the cluster's time in Unix milliseconds, and the server that answered."""
        try:
            body, attempt = await self._pool.send(Request("GET", "/v1/time"), timeout, hedge_delay, None, started_at)
        except InvalidInputError as error:
            if error.status != 404:
                raise
            cause = "GET /v1/time returned 404, and writes need it for their order"
            raise CoengageError(f"{cause}; check the URL, and let any proxy pass all of /v1/") from error
        return msgspec.json.decode(body, type=CurrentTime).time_ms, attempt.endpoint

    async def cancel_failed_writes(self, timeout: float, started_at: float | None = None) -> None:
        failed_ids = self._failed_ids.list_ids()
        for start in range(0, len(failed_ids), MAX_CANCELLED_IDS):
            write_ids = failed_ids[start : start + MAX_CANCELLED_IDS]
            request = Request("POST", "/v1/writes/cancel", msgspec.json.encode({"write_ids": write_ids}))
            await self._pool.send(request, timeout, _CANCEL_HEDGE_SECONDS, None, started_at)
            self._failed_ids.remove_ids(write_ids)

    @contextlib.asynccontextmanager
    async def start_write(
        self, request: Request, timeout: float, hedge_delay: float, started_at: float
    ) -> AsyncIterator[tuple[Request, Endpoint]]:
        """Yield `request` with a write ID that expires at `started_at + timeout`, and a responsive server."""
        await self.cancel_failed_writes(timeout, started_at)
        time_ms, endpoint = await self.read_time(timeout, hedge_delay, started_at)
        remaining_seconds = min(started_at + timeout - time.monotonic(), MAX_WRITE_SECONDS)
        write_id = generate_write_id(time_ms + int(1000 * remaining_seconds))
        try:
            yield request._replace(write_id=write_id, call_time_ms=time_ms), endpoint
        except BaseException:
            self._failed_ids.add_id(write_id)
            raise

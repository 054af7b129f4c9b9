"""Sends a user's request to a server of that user's shard, which saves a round.

See journal/measurements/cluster/full-load.md.
"""

import asyncio
import contextlib
import functools
import random
import time
from collections.abc import Sequence

import msgspec

from coengage.client.connection import Endpoint, Request, Response
from coengage.core.results import Readiness
from coengage.core.slots import SLOT_COUNT, compute_slot

# Each server is asked for its slots when both this time has passed and this many requests per server were sent.
REFRESH_SECONDS = 5.0
REFRESH_REQUEST_COUNT = 100


class ShardRouter:
    """Any server answers any request, so an outdated route costs only time."""

    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        self._slots = dict.fromkeys(endpoints, range(0))
        self._owners: list[list[Endpoint]] = [[]] * SLOT_COUNT
        self._outstanding_counts: dict[Endpoint | None, int] = dict.fromkeys([*endpoints, None], 0)
        self._count_since_refresh = 0
        self._next_refresh_at = 0.0

    def acquire_endpoint(self, user_id: str | None) -> Endpoint | None:
        """Return the least busy server of the user's shard, or None for any. Pass the result to `release_endpoint`."""
        now, endpoint_count = time.monotonic(), len(self._slots)
        self._count_since_refresh += endpoint_count > 1
        if self._count_since_refresh > REFRESH_REQUEST_COUNT * endpoint_count and now > self._next_refresh_at:
            self._refresh_slots(now)
        candidates = [
            (owner.degraded_until > now, self._outstanding_counts[owner], random.random(), owner)
            for owner in (self._owners[compute_slot(user_id.encode())] if user_id else ())
            if owner.avoided_until <= now
        ]
        endpoint = min(candidates)[-1] if candidates else None
        self._outstanding_counts[endpoint] += 1
        return endpoint

    def release_endpoint(self, endpoint: Endpoint | None) -> None:
        self._outstanding_counts[endpoint] -= 1

    def _refresh_slots(self, now: float) -> None:
        self._count_since_refresh, self._next_refresh_at = 0, now + REFRESH_SECONDS
        for endpoint in self._slots:
            response = endpoint.send(Request("GET", "/readyz"))
            response.add_done_callback(functools.partial(self._update_slots, endpoint))
            asyncio.get_running_loop().call_later(REFRESH_SECONDS, response.cancel)

    def _update_slots(self, endpoint: Endpoint, response: asyncio.Future[Response]) -> None:
        slots = range(0)
        with contextlib.suppress(asyncio.CancelledError, OSError, ValueError):
            slots = range(*msgspec.json.decode(response.result().body, type=Readiness).slots)
        if slots != self._slots[endpoint]:
            self._slots[endpoint] = slots
            self._owners = [
                [owner for owner, owned_slots in self._slots.items() if slot in owned_slots]
                for slot in range(SLOT_COUNT)
            ]

"""Finds the servers of a user's shard. Any other server would forward the request to one of them.

See journal/measurements/cluster/full-load.md.
"""

import asyncio
import functools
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
        self._count_since_refresh = 0
        self._next_refresh_at = 0.0

    def list_owners(self, user_id: str | None) -> Sequence[Endpoint]:
        """Return the servers of the user's shard, or none if there is no user or they are unknown."""
        now, endpoint_count = time.monotonic(), len(self._slots)
        self._count_since_refresh += endpoint_count > 1
        if self._count_since_refresh > REFRESH_REQUEST_COUNT * endpoint_count and now > self._next_refresh_at:
            self._refresh_slots(now)
        return self._owners[compute_slot(user_id.encode())] if user_id else ()

    def _refresh_slots(self, now: float) -> None:
        self._count_since_refresh, self._next_refresh_at = 0, now + REFRESH_SECONDS
        for endpoint in self._slots:
            response = endpoint.send(Request("GET", "/readyz"))
            response.add_done_callback(functools.partial(self._update_slots, endpoint))
            asyncio.get_running_loop().call_later(REFRESH_SECONDS, response.cancel)

    def _update_slots(self, endpoint: Endpoint, response: asyncio.Future[Response]) -> None:
        try:
            slots = range(*msgspec.json.decode(response.result().body, type=Readiness).slots)
        except asyncio.CancelledError:  # A busy server keeps its slots.
            return
        except (OSError, ValueError):
            slots = range(0)
        if slots != self._slots[endpoint]:
            self._slots[endpoint] = slots
            self._owners = [
                [owner for owner, owned_slots in self._slots.items() if slot in owned_slots]
                for slot in range(SLOT_COUNT)
            ]

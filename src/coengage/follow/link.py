"""A follower's connections to the servers of its primary."""

import time
from typing import NamedTuple

import msgspec

from coengage.client.connection import Endpoint, Request
from coengage.client.failover import EndpointPool
from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import AuthenticationError, CoengageError, PermissionDeniedError
from coengage.follow.messages import FOLLOW_PATH, FollowRequest, FollowResponse

_HEDGE_DELAY = 1.5  # Of silence. A response that keeps arriving is not hedged for ten times as long.


class Reply(NamedTuple):
    response: FollowResponse
    sent_at: float  # By `read_clock`. The primary has read its log later, whatever its own clocks say.


class PrimaryLink:
    def __init__(self, config: Config) -> None:
        self._config = config
        self._pool: EndpointPool | None = None

    def close(self) -> None:
        if self._pool:
            self._pool.close()

    async def send_request(self, request: FollowRequest, timeout: float) -> Reply:
        """Raise CoengageError with a message for the status."""
        if not (urls := self._config.log.follow):
            raise CoengageError("log.follow is not set on the leading controller")
        api_key, ca_file = self._config.security.follow_api_key, self._config.security.follow_ca_file
        if not self._pool:  # A retired primary must still answer, to confirm its retirement.
            endpoints = [Endpoint(url, api_key, ca_file) for url in urls.split(",")]
            self._pool = EndpointPool(endpoints, prefers_primary=False)
        try:
            http_request = Request("POST", FOLLOW_PATH, msgspec.json.encode(request))
            body, attempt = await self._pool.send(http_request, timeout, _HEDGE_DELAY)
            response = msgspec.msgpack.decode(body, type=FollowResponse)
        except (AuthenticationError, PermissionDeniedError) as error:
            raise CoengageError("security.follow_api_key must be an admin key of the primary") from error
        except msgspec.DecodeError as error:
            raise CoengageError(f"the primary's response needs another release of coengage: {error}") from error
        return Reply(response, read_clock() - (time.monotonic() - attempt.started_at))

"""Names why a server's responses have `pool_degraded`, for its log and for the status."""

import asyncio
from collections.abc import Callable
from typing import NoReturn

import structlog

from coengage.roles.server.feed.live_feed import LiveFeed

_CHECK_INTERVAL = 1.0
_MIN_LASTING_CHECK_COUNT = 5
_logger = structlog.get_logger(__name__)


class DegradationMonitor:
    def __init__(self, get_served_feed: Callable[[], LiveFeed | None]) -> None:
        self._get_served_feed = get_served_feed
        self._degraded_check_count = 0  # Consecutive.

    def get_cause(self) -> str | None:
        feed = self._get_served_feed()
        return "; ".join(feed.list_degradations() if feed else ()) or None

    def get_warning(self) -> str | None:
        """Omit a brief degradation, which is not worth a write to etcd."""
        cause = self.get_cause() if self._degraded_check_count >= _MIN_LASTING_CHECK_COUNT else None
        return cause and f"sets pool_degraded: {cause}"

    async def run(self) -> NoReturn:
        logged_cause = None
        while True:
            await asyncio.sleep(_CHECK_INTERVAL)
            cause = self.get_cause()
            self._degraded_check_count = self._degraded_check_count + 1 if cause else 0
            if cause and cause != logged_cause:
                _logger.warning("pool is degraded", cause=cause)
            elif logged_cause and not cause:
                _logger.info("pool is no longer degraded")
            logged_cause = cause

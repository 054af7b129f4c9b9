"""A rate-limited log of refused and slow requests."""

import math
import time

import structlog

SLOW_SECONDS = 0.05
_INTERVAL = 1.0
_MAX_CAUSE_LENGTH = 300
_logger = structlog.get_logger(__name__)


class RequestLog:
    """Writes at most one line per second for each route and status."""

    def __init__(self) -> None:
        self._logged_at: dict[tuple[str, int], float] = {}

    def log_response(
        self, route: str, status: int, request_id: bytes, seconds: float | None = None, cause: str = ""
    ) -> None:
        now = time.monotonic()
        if now - self._logged_at.get((route, status), -math.inf) < _INTERVAL:
            return
        self._logged_at[route, status] = now
        fields = {
            "request_id": request_id.decode(),
            "seconds": round(seconds or 0, 3),
            "cause": cause[:_MAX_CAUSE_LENGTH],
        }
        event = "request refused" if status >= 400 else "slow request"
        _logger.warning(event, route=route, status=status, **{name: value for name, value in fields.items() if value})


log_response = RequestLog().log_response

"""Load balancing, retries, failover and hedging across a cluster's servers."""

import asyncio
import math
import random
import ssl
import time
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from coengage.client.connection import MAX_CONNECTIONS, Endpoint, Request, Response
from coengage.client.loop_local import LoopLocal
from coengage.core.errors import (
    AuthenticationError,
    BatchTooLargeError,
    CoengageError,
    InvalidEventError,
    InvalidInputError,
    NoFileHolderError,
    NotPrimaryError,
    OverloadError,
    PermissionDeniedError,
    UnavailableError,
    UnsupportedMediaTypeError,
    describe_option,
)
from coengage.core.replica_choice import choose_replica
from coengage.core.retry_budget import RetryBudget

RETRYABLE_STATUSES = frozenset({408, 429, 502, 503, 504})
ERROR_TYPES: dict[int, type[CoengageError]] = {
    error_type.status: error_type
    for error_type in (AuthenticationError, PermissionDeniedError, BatchTooLargeError, UnsupportedMediaTypeError)
}
RETRIEVAL_PREFIXES = ("/v1/recommendations", "/v1/similar-")
INITIAL_BACKOFF_SECONDS = 0.01
MAX_BACKOFF_SECONDS = 1.0
# A server that answers other requests is busy rather than paused. Hedging would add load, so it starts this much later.
RESPONSIVE_HEDGE_FACTOR = 10
OUTAGE_SECONDS = 0.2  # A server that is silent for this long is down rather than busy.
UNROUTED_CANDIDATE_COUNT = 4


class Attempt(NamedTuple):
    endpoint: Endpoint
    started_at: float


class Result(NamedTuple):
    body: bytes
    attempt: Attempt


def describe_connection_error(error: OSError) -> str:
    if isinstance(error, ConnectionRefusedError):
        return "connection refused; check the URL, or start a cluster with `coengage up`"
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"certificate verify failed: {error.verify_message}; check the host and {describe_option('ca_file')}"
    return str(error) or type(error).__name__


def create_error(response: Response, url: str) -> CoengageError:
    """Convert a server's problem document, or a proxy's error page, to the exception for its status."""
    try:
        problem = msgspec.json.decode(response.body)
        detail = str(problem["detail"])
    except (msgspec.DecodeError, ValueError, LookupError, TypeError):
        problem, detail = {}, f"HTTP status {response.status}: {response.body[:200]!r}"
    error: CoengageError
    if problem.get("type") == NotPrimaryError.problem_type:
        error = NotPrimaryError(f"{url} is unavailable: {detail}", problem.get("successor"))
    elif response.status in RETRYABLE_STATUSES:
        is_overloaded = response.status == 429 or problem.get("type") == OverloadError.problem_type
        error = (OverloadError if is_overloaded else UnavailableError)(f"{url} is unavailable: {detail}")
    elif response.status == AuthenticationError.status:
        error = AuthenticationError(f"missing or unknown API key; set {describe_option('api_key')} or COENGAGE_API_KEY")
    elif problem.get("type") == InvalidEventError.problem_type:
        row, field = problem.get("row"), problem.get("field")
        error = InvalidEventError(row, field, detail if row is None and not field else detail.partition(": ")[2])
    elif problem.get("type") == NoFileHolderError.problem_type:
        error = NoFileHolderError(detail)
    else:
        error = ERROR_TYPES.get(response.status, InvalidInputError if response.status < 500 else CoengageError)(detail)
    error.status = response.status
    return error


def get_body(future: asyncio.Future[Response], endpoint: Endpoint) -> bytes:
    """Return a finished attempt's body. Only UnavailableError is worth a retry."""
    try:
        response = future.result()
    except OSError as error:
        raise UnavailableError(f"cannot reach {endpoint.url}: {describe_connection_error(error)}") from error
    if response.status < 300:
        endpoint.record_success()
        return response.body
    raise create_error(response, endpoint.url)


def is_retrieval(request: Request) -> bool:
    return request.target.startswith(RETRIEVAL_PREFIXES)


class EndpointPool:
    def __init__(self, endpoints: Sequence[Endpoint], *, prefers_primary: bool = True) -> None:
        if not endpoints:
            raise InvalidInputError("endpoints must hold at least one URL")
        self._endpoints = endpoints
        self._has_succeeded, self._failed_endpoints = False, set[Endpoint]()
        for endpoint in endpoints:  # The list may include a follower, whose versions and log are its own.
            endpoint.requires_primary = prefers_primary and len(endpoints) > 1
        self._next_index = random.randrange(len(endpoints))
        self._retry_budget, self._hedge_budget = RetryBudget(), RetryBudget()
        # Excess calls wait here without timers, and without hedging against each other.
        limit = MAX_CONNECTIONS // 2 * len(endpoints)
        self._semaphores = LoopLocal(lambda: {is_read: asyncio.Semaphore(limit) for is_read in (False, True)})

    def close(self) -> None:
        for endpoint in self._endpoints:
            endpoint.close()

    async def send(
        self,
        request: Request,
        timeout: float,
        hedge_delay: float = math.inf,
        first: Endpoint | None = None,
        started_at: float | None = None,
        owners: Sequence[Endpoint] | None = None,
    ) -> Result:
        """Return the first successful attempt. Another starts after each failure, and after `hedge_delay` seconds.

        Requests with the same monotonic time in `started_at` share `timeout`. A small read has `owners`, which may be
        empty. Other servers would forward it to those, so it goes elsewhere only if all of them are down.
        """
        deadline, is_read = (started_at or time.monotonic()) + timeout, is_retrieval(request)
        semaphore = self._semaphores.get_value()[is_read]  # Refused reads must not block writes.
        if is_read and self._retry_budget.is_nearly_spent and semaphore.locked():
            raise OverloadError("the servers are overloaded, and this client is at its limit of outstanding reads")
        async with semaphore:
            now = time.monotonic()
            if is_read:
                self._retry_budget.record_read(now)
                self._hedge_budget.record_read(now)
            if now < deadline and (result := await self._run_attempts(request, deadline, hedge_delay, first, owners)):
                return result
        raise UnavailableError(f"no response to {request.method} {request.target:.100} within {timeout=} s")

    async def _run_attempts(
        self,
        request: Request,
        deadline: float,
        hedge_delay: float,
        first: Endpoint | None,
        owners: Sequence[Endpoint] | None,
    ) -> Result | None:
        """At `deadline`, raise the last failure, or return None if there was none."""
        attempts: dict[asyncio.Future[Response], Attempt] = {}
        now = time.monotonic()
        tried = [first or self._choose_first_endpoint(owners, now)]
        tried[0].renew_avoidance()
        attempts[start_attempt(tried[0], request, is_measured=owners is not None)] = Attempt(tried[0], now)
        next_attempt_at = now + hedge_delay
        failures: list[UnavailableError] = []
        base_deadline, half_time = deadline, (now + deadline) / 2
        try:
            while now < (deadline := extend_deadline(base_deadline, request)):
                for future in await wait_for_attempts(list(attempts), min(next_attempt_at, deadline) - now):
                    attempt = attempts.pop(future)
                    try:
                        return Result(self._accept_response(future, attempt.endpoint), attempt)
                    except UnavailableError as error:
                        failures.append(error)
                        if not attempts and all(other in tried and not other.received_at for other in self._endpoints):
                            raise  # No server has ever answered, so the URLs are probably wrong.
                        attempt.endpoint.record_failure()
                        attempt.endpoint.is_down = not isinstance(error, OverloadError)
                        self._failed_endpoints.add(attempt.endpoint)
                        if isinstance(error, NotPrimaryError):
                            attempt.endpoint.record_standby()
                        candidate_count = len(self._list_candidates(owners, tried, time.monotonic()))
                        backoff_seconds = compute_backoff(len(failures), candidate_count)
                        if self._acquire_retry(request, error):
                            next_attempt_at = time.monotonic() + backoff_seconds
                        elif not attempts:
                            raise
                now = time.monotonic()
                if not next_attempt_at <= now < deadline:
                    continue
                if attempts:
                    next_attempt_at = get_hedge_time(next(reversed(attempts.values())), hedge_delay, request)
                    if now < next_attempt_at:
                        continue
                    for endpoint, started_at in attempts.values():
                        endpoint.record_failure()
                        endpoint.is_down |= now - max(started_at, endpoint.received_at) > OUTAGE_SECONDS
                    hedge_delay *= 2
                next_attempt_at, pending = now + hedge_delay, [attempt.endpoint for attempt in attempts.values()]
                endpoint = choose_endpoint(self._list_candidates(owners, tried, now), tried, pending, now)
                if not pending or self._acquire_hedge(
                    request, pending, is_redundant=bool(owners) and endpoint in pending
                ):
                    self._allow_followers(is_late=now > half_time)
                    tried.append(endpoint)
                    attempts[start_attempt(endpoint, request, is_measured=owners is not None)] = Attempt(endpoint, now)
        finally:
            for future in attempts:
                if not future.cancel():
                    future.exception()  # Otherwise asyncio logs a failure that arrived together with the result.
        if failures:
            raise failures[-1]
        return None

    def _accept_response(self, future: asyncio.Future[Response], endpoint: Endpoint) -> bytes:
        """If a standby succeeds, its cluster has been promoted, so the other standbys are worth an attempt too."""
        was_standby, body = endpoint.is_standby, get_body(future, endpoint)
        self._has_succeeded = True
        for other in self._endpoints if was_standby else ():
            if other.is_standby:
                other.record_success()
        return body

    def _allow_followers(self, *, is_late: bool) -> None:
        """Stop requiring a primary if the list seems to have none.

        A server that has never answered is no primary if it has failed, or if the call `is_late`.
        """
        if self._has_succeeded or not any(other.is_standby for other in self._endpoints):
            return
        candidates = [other for other in self._endpoints if not other.is_standby]
        if not any(other.received_at or not (is_late or other in self._failed_endpoints) for other in candidates):
            for other in self._endpoints:
                other.requires_primary = False

    def _acquire_retry(self, request: Request, error: UnavailableError) -> bool:
        """Only shed reads use the budget, so that an outage or a version switch fails no call, and no write is lost."""
        return not (isinstance(error, OverloadError) and is_retrieval(request)) or self._retry_budget.acquire_retry()

    def _acquire_hedge(self, request: Request, pending: Sequence[Endpoint], is_redundant: bool) -> bool:
        """A hedge adds no load if the servers of the `pending` attempts are down."""
        if not is_retrieval(request) or all(endpoint.is_down for endpoint in pending):
            return True
        return not is_redundant and self._hedge_budget.acquire_retry()

    def _list_candidates(
        self, owners: Sequence[Endpoint] | None, tried: Sequence[Endpoint], now: float
    ) -> Sequence[Endpoint]:
        """Return the owners unless all are down. One that is no longer avoided gets one attempt per request."""
        if owners and any(not owner.is_down or (owner.avoided_until <= now and owner not in tried) for owner in owners):
            return owners
        return self._endpoints

    def _choose_first_endpoint(self, owners: Sequence[Endpoint] | None, now: float) -> Endpoint:
        """Without owners, rotate over the endpoints. A small read compares several of them."""
        if not (candidates := owners):
            count = len(self._endpoints)
            self._next_index = (self._next_index + 1) % count
            steps = range(1 if owners is None else min(count, UNROUTED_CANDIDATE_COUNT))
            candidates = [self._endpoints[(self._next_index + step) % count] for step in steps]
        if healthy := [other for other in candidates if max(other.avoided_until, other.degraded_until) <= now]:
            return choose_replica(healthy)
        return choose_endpoint(self._list_candidates(owners, (), now), (), (), now)


def choose_endpoint(
    candidates: Sequence[Endpoint], tried: Sequence[Endpoint], pending: Sequence[Endpoint], now: float
) -> Endpoint:
    """Prefer the candidates that this request has tried least, then those that are not avoided."""

    def get_rank(other: Endpoint) -> tuple[bool, int, float, bool, bool]:
        wait = max(other.avoided_until - now, 0)
        return other in pending, tried.count(other), wait * other.is_down, wait > 0, other.degraded_until > now

    best_rank = min(map(get_rank, candidates))
    return choose_replica([other for other in candidates if get_rank(other) == best_rank])


def start_attempt(endpoint: Endpoint, request: Request, is_measured: bool) -> asyncio.Future[Response]:
    """With `is_measured`, the attempt counts toward the endpoint's load and latency."""

    def finish_attempt(_: object) -> None:
        endpoint.outstanding_count -= 1
        if not response.cancelled() and not response.exception() and response.result().status == 200:
            endpoint.record_latency(time.monotonic() - started_at)

    response, started_at = endpoint.send(request), time.monotonic()
    if is_measured:
        endpoint.outstanding_count += 1
        response.add_done_callback(finish_attempt)
    return response


def compute_backoff(failure_count: int, candidate_count: int) -> float:
    """Return the seconds until the next attempt: none until every candidate has failed once more."""
    round_count, remainder = divmod(failure_count, candidate_count)
    if remainder:
        return 0.0
    return min(INITIAL_BACKOFF_SECONDS * 2 ** min(round_count, 10), MAX_BACKOFF_SECONDS) * random.uniform(0.25, 1)


def extend_deadline(deadline: float, request: Request) -> float:
    """The time of one upload doesn't count, except against a write ID, whose deadline the servers enforce."""
    return deadline + request.progress.upload_seconds if request.progress and not request.write_id else deadline


def get_hedge_time(attempt: Attempt, hedge_delay: float, request: Request) -> float:
    """Return a past time if `attempt` should be hedged now, or else the time of the next check."""
    if progress := request.progress:  # After a slow upload, buffers on the way may need a while to drain.
        return max(attempt.started_at, progress.progressed_at) + max(hedge_delay, progress.upload_seconds / 4)
    silent_since = max(attempt.started_at, attempt.endpoint.received_at)
    return min(silent_since + hedge_delay, attempt.started_at + RESPONSIVE_HEDGE_FACTOR * hedge_delay)


async def wait_for_attempts(futures: list[asyncio.Future[Response]], timeout: float) -> set[asyncio.Future[Response]]:
    timeout += 0.001  # uvloop rounds timers to milliseconds, and waking early would spin.
    if not futures:
        return await asyncio.sleep(timeout, set())
    return (await asyncio.wait(futures, timeout=timeout, return_when=asyncio.FIRST_COMPLETED))[0]

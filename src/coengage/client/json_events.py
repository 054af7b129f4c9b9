"""Events and items in the coengage-client distribution, which has no PyArrow. The server alone reads the fields."""

import itertools
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import msgspec

from coengage.client.connection import Request
from coengage.client.json_records import convert_event
from coengage.client.threads import read_input, run_callback
from coengage.core.errors import BatchTooLargeError, InvalidEventError, InvalidInputError
from coengage.core.results import Acknowledgement, ImportProgress, ImportResult

BATCH_ROW_COUNT = 1000
STREAM_BATCH_MS = 100  # The events of a batch share one default timestamp, so it spans at most this time.
_ADVICE = "install coengage instead of coengage-client"

ConvertRecord = Callable[[Mapping[Any, object]], dict[str, object]]


def _check_record(row: int, event: object) -> Mapping[Any, object]:
    if not isinstance(event, Mapping):
        cause = f"expected a mapping of fields, got {type(event).__name__}"
        if row == 0:  # Not an InvalidEventError, which callers may skip: the whole input is of another kind.
            raise InvalidInputError(f"{cause}; to send tables and files, {_ADVICE}")
        raise InvalidEventError(row, None, cause)
    return event


def read_monotonic_ms() -> int:
    return time.monotonic_ns() // 1_000_000


async def read_clock_offset(read_time: Callable[[], Awaitable[int]]) -> int:
    """Return an upper bound on the cluster's time minus `read_monotonic_ms`."""
    requested_at = read_monotonic_ms()
    return await read_time() + 1 - requested_at


def _read_batches(
    events: object, convert_record: ConvertRecord, max_span_ms: float
) -> Iterator[tuple[list[dict[str, object]], int]]:
    """Yield each batch, and the monotonic time at which its last record was read."""
    rows = events if isinstance(events, Iterable) and not isinstance(events, Mapping | str) else [events]
    batch: list[dict[str, object]] = []
    first_ms = last_ms = 0
    for record in map(convert_record, itertools.starmap(_check_record, enumerate(rows))):
        now_ms = read_monotonic_ms() if not last_ms or not isinstance(rows, Sequence) else last_ms
        if batch and now_ms - first_ms > max_span_ms:
            yield batch, last_ms
            batch = []
        first_ms, last_ms = first_ms if batch else read_monotonic_ms(), now_ms
        batch.append(record)
        if len(batch) == BATCH_ROW_COUNT:
            yield batch, last_ms
            batch = []
    if batch:
        yield batch, last_ms


async def send_json_events(
    send: Callable[[Request], Awaitable[bytes]],
    events: object,
    backfill: bool,
    on_progress: Callable[[ImportProgress], None] | None,
    read_options: Mapping[str, Any],
    read_time: Callable[[], Awaitable[int]] | None = None,
) -> ImportResult:
    target = "/v1/events" + "?backfill=true" * backfill
    return await send_json_rows(
        send, target, events, convert_event, on_progress, read_options, None if backfill else read_time
    )


async def send_json_rows(
    send: Callable[[Request], Awaitable[bytes]],
    target: str,
    rows: object,
    convert_record: ConvertRecord,
    on_progress: Callable[[ImportProgress], None] | None,
    read_options: Mapping[str, Any],
    read_time: Callable[[], Awaitable[int]] | None = None,
) -> ImportResult:
    if read_options:
        raise InvalidInputError(f"to use the options {', '.join(read_options)}, {_ADVICE}")
    total = Acknowledgement(0, 0)

    async def send_batch(batch: list[dict[str, object]]) -> None:
        nonlocal total
        try:
            body = await send(Request("POST", target + query, msgspec.json.encode(batch)))
        except InvalidEventError as error:
            if error.row is None or not total.accepted:
                raise
            raise InvalidEventError(total.accepted + error.row, error.field, error.cause) from error
        except BatchTooLargeError:
            if len(batch) == 1:
                raise
            await send_batch(batch[: len(batch) // 2])
            await send_batch(batch[len(batch) // 2 :])
            return
        total = total.combine(msgspec.json.decode(body, type=Acknowledgement))
        await run_callback(on_progress, ImportProgress(total.accepted, 0, 0, []))

    batches, query, dated_ms = _read_batches(rows, convert_record, STREAM_BATCH_MS if read_time else math.inf), "", 0
    while result := await read_input(next, batches, None):
        batch, read_at = result
        if read_time and read_at != dated_ms:  # With one default timestamp for all attempts, a retry counts once.
            query, dated_ms = f"?default_timestamp={read_at + await read_clock_offset(read_time)}", read_at
        await send_batch(batch)
    return ImportResult(total.accepted, total.offset, 0, {}, [])

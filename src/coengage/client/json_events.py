"""Events and items in the coengage-client distribution, which has no PyArrow. The server alone reads the fields."""

import asyncio
import datetime
import itertools
import math
import numbers
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from typing import Any

import msgspec

from coengage.client.connection import Request
from coengage.core.errors import BatchTooLargeError, InvalidEventError, InvalidInputError
from coengage.core.results import Acknowledgement, ImportProgress, ImportResult
from coengage.events.id_text import format_id

BATCH_ROW_COUNT = 1000
_ADVICE = "install coengage instead of coengage-client"


def _convert_value(value: object) -> object:
    """An unsupported value becomes an object, which the server refuses in an event's field, and ignores elsewhere."""
    if value is None or isinstance(value, bool):
        return value
    if isinstance(value, numbers.Integral):
        return int(value)
    if isinstance(value, float) and not math.isinf(value):
        return float(value)  # NaN is encoded as null.
    if isinstance(value, datetime.date):
        return str(value)
    if isinstance(value, list | tuple | set):
        return list(map(_convert_value, value))
    try:
        return format_id(value)
    except InvalidInputError:
        return {}


def _convert_event(row: int, event: object) -> dict[str, object]:
    if not isinstance(event, Mapping):
        cause = f"expected a mapping of fields, got {type(event).__name__}"
        if row == 0:  # Not an InvalidEventError, which callers may skip: the whole input is of another kind.
            raise InvalidInputError(f"{cause}; to send tables and files, {_ADVICE}")
        raise InvalidEventError(row, None, cause)
    return {str(key): _convert_value(value) for key, value in event.items()}


def _read_batches(events: object) -> Iterator[list[dict[str, object]]]:
    rows = events if isinstance(events, Iterable) and not isinstance(events, Mapping | str) else [events]
    records = itertools.starmap(_convert_event, enumerate(rows))
    while batch := list(itertools.islice(records, BATCH_ROW_COUNT)):
        yield batch


async def send_json_events(
    send: Callable[[Request], Awaitable[bytes]],
    events: object,
    backfill: bool,
    on_progress: Callable[[ImportProgress], None] | None,
    read_options: Mapping[str, Any],
    read_time: Callable[[], Awaitable[int]] | None = None,
) -> ImportResult:
    # With one default timestamp for all attempts, a retry counts once.
    query = "?backfill=true" if backfill else f"?default_timestamp={await read_time()}" if read_time else ""
    return await send_json_rows(send, "/v1/events" + query, events, on_progress, read_options)


async def send_json_rows(
    send: Callable[[Request], Awaitable[bytes]],
    target: str,
    rows: object,
    on_progress: Callable[[ImportProgress], None] | None,
    read_options: Mapping[str, Any],
) -> ImportResult:
    if read_options:
        raise InvalidInputError(f"to use the options {', '.join(read_options)}, {_ADVICE}")
    total = Acknowledgement(0, 0)

    async def send_batch(batch: list[dict[str, object]]) -> None:
        nonlocal total
        try:
            body = await send(Request("POST", target, msgspec.json.encode(batch)))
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
        if on_progress:
            on_progress(ImportProgress(total.accepted, 0, 0, []))

    batches = _read_batches(rows)
    while batch := await asyncio.to_thread(next, batches, None):  # The caller's iterator may block.
        await send_batch(batch)
    return ImportResult(total.accepted, total.offset, 0, {}, [])

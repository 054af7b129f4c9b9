"""Events and items in the coengage-client distribution, which has no PyArrow. The server alone reads the fields."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from typing import Any

import msgspec

from coengage.client.connection import Request
from coengage.client.json_records import convert_event
from coengage.core.errors import BatchTooLargeError, InvalidEventError, InvalidInputError
from coengage.core.results import Acknowledgement, ImportProgress, ImportResult

BATCH_ROW_COUNT = 1000
_ADVICE = "install coengage instead of coengage-client"

ConvertRecord = Callable[[Mapping[Any, object]], dict[str, object]]


def _check_record(row: int, event: object) -> Mapping[Any, object]:
    if not isinstance(event, Mapping):
        cause = f"expected a mapping of fields, got {type(event).__name__}"
        if row == 0:  # Not an InvalidEventError, which callers may skip: the whole input is of another kind.
            raise InvalidInputError(f"{cause}; to send tables and files, {_ADVICE}")
        raise InvalidEventError(row, None, cause)
    return event


def _read_batches(events: object, convert_record: ConvertRecord) -> Iterator[list[dict[str, object]]]:
    rows = events if isinstance(events, Iterable) and not isinstance(events, Mapping | str) else [events]
    records = map(convert_record, itertools.starmap(_check_record, enumerate(rows)))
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
    return await send_json_rows(send, "/v1/events" + query, events, convert_event, on_progress, read_options)


async def send_json_rows(
    send: Callable[[Request], Awaitable[bytes]],
    target: str,
    rows: object,
    convert_record: ConvertRecord,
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

    batches = _read_batches(rows, convert_record)
    while batch := await asyncio.to_thread(next, batches, None):  # The caller's iterator may block.
        await send_batch(batch)
    return ImportResult(total.accepted, total.offset, 0, {}, [])

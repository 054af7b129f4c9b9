"""The routes that save and return items' attributes, and list hidden items."""

from typing import Annotated

import pyarrow as pa
from msgspec import Meta, Struct

from coengage.core.results import Acknowledgement, HiddenItems, Item
from coengage.events.item_decoding import MAX_ITEM_BODY_BYTES, decode_items
from coengage.events.item_validation import create_attribute_rows
from coengage.events.schema import MAX_ID_BYTES
from coengage.events.validation import validate_id
from coengage.log.read.item_reader import read_hidden_items, read_item
from coengage.roles.server.app.body_decoders import decode_request
from coengage.roles.server.app.context import IngestContext, ServerContext
from coengage.roles.server.app.log_scans import limit_log_scans
from coengage.roles.server.app.order_routes import get_origin
from coengage.roles.server.http.parser import HttpRequest

PAGE_ID_COUNT = 100_000


class ItemQuery(Struct, forbid_unknown_fields=True):
    item_id: Annotated[str, Meta(min_length=1, max_length=MAX_ID_BYTES)]


class HiddenItemsQuery(Struct, forbid_unknown_fields=True):
    after: Annotated[str, Meta(description="The previous page's next_after.")] = ""


def _decode_records(body: bytes, content_type: str) -> tuple[int, pa.Table]:
    items = decode_items(body, content_type)
    return len(items), create_attribute_rows(items)


async def upsert_items(context: IngestContext, request: HttpRequest) -> Acknowledgement:
    """Set items' attributes, within a second and without a build. Attributes that a row lacks keep their values."""
    item_count, rows = await decode_request(request, MAX_ITEM_BODY_BYTES, _decode_records)
    offset = await context.log_writer.append_attributes(rows, origin=get_origin(request))
    return Acknowledgement(item_count, offset)


@limit_log_scans
async def get_item(context: ServerContext, query: ItemQuery) -> Item:
    """Return an item's saved attributes, and whether it is hidden."""
    return await read_item(context.config, context.etcd, context.files, validate_id(query.item_id, "item_id"))


@limit_log_scans
async def list_hidden_items(context: ServerContext, query: HiddenItemsQuery) -> HiddenItems:
    """Return a page of the hidden items, sorted by the bytes of their IDs."""
    ids = await read_hidden_items(context.config, context.etcd, context.files, query.after)
    page = ids[:PAGE_ID_COUNT].to_pylist()
    return HiddenItems(page, page[-1] if len(page) < len(ids) else None)

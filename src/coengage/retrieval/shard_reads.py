"""Answers a message (messages.py) from this shard's files and live state."""

from coengage.events.schema import MAX_ID_BYTES
from coengage.index.formats import (
    CODE_COUNT,
    ENTRY_SIZE,
    ITEM_IDS,
    ITEM_LISTS,
    NO_INDEX,
    ROW_HEADER,
    ROW_HEADER_SIZE,
    ROW_PADDING,
    USER_IDS,
    USER_LISTS,
)
from coengage.index.tables import (
    LOCAL,
    LOOKUP,
    LOOKUP_BLOCK_SIZE,
    LOOKUP_SIZE,
    PART,
    TABLE,
    find_nodes,
    find_part,
    get_cell_text,
    get_code,
    get_table,
    locate_cell,
    locate_offset,
    locate_row,
)
from coengage.index.texts import COPY_SIZE, TEXT_HEADER_SIZE, copy_text, get_text_size
from coengage.jit.intrinsics import (
    compile_c_entry,
    compile_helper,
    compile_inline,
    copy_bytes,
    fill_bytes,
    load_i64,
    load_u16,
    load_u32,
    prefetch,
    prefetch_pointers,
    store_i64,
    to_int64,
    view_struct,
)
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.retrieval.context import CONTEXT
from coengage.retrieval.live_lists import (
    LIVE_LIST,
    LIVE_LIST_HEADER_SIZE,
    finish_live_list,
    prefetch_texts,
    write_live_list_header,
    write_texts,
)
from coengage.retrieval.live_state import LIVE_STATE
from coengage.retrieval.messages import (
    CODES_SIZE,
    FIND_NODES,
    LIST_QUERY,
    LIST_QUERY_SIZE,
    MALFORMED,
    MESSAGE,
    MESSAGE_HEADER_SIZE,
    NODE,
    NODE_SIZE,
    OVERRUN,
    PROTOCOL_VERSION,
    QUEUE_QUERY_SIZE,
    READ_IDS,
    READ_LISTS,
    READ_PROFILES,
)
from coengage.retrieval.pool import POOL, prefetch_home_blocks, prefetch_other_blocks, read_queues, read_trending_sample
from coengage.retrieval.profiles import find_users, write_profiles
from coengage.retrieval.record_store import get_head, has_overrun_reader
from coengage.retrieval.requests import MAX_BATCH_SIZE, MAX_COUNT

OUTPUT_CAPACITY = 1 << 30  # Exceeds the largest reply, and a batch of responses with only escaped, longest IDs.
_STRIPES_PER_DRAFT = 64
DRAFT_CAPACITY = 256 * _STRIPES_PER_DRAFT  # A stripe adds at most a header and two blocks of entries.
_PREFETCH_DISTANCE = 8
_BLOCK_LENGTH = 256  # Queries whose cache misses overlap. Their addresses fit in the context's `lookups`.


@compile_helper
def _has_valid_queries(context_address: int, message_address: int) -> bool:
    context, message = view_struct(context_address, CONTEXT), view_struct(message_address, MESSAGE)
    query, end = message_address + MESSAGE_HEADER_SIZE, message_address + message.byte_count
    table, reply_size = get_table(context.tables, to_int64(message.table)), 0
    for _ in range(message.count):
        if query >= end:
            return False
        if message.kind in (FIND_NODES, READ_PROFILES):
            if get_text_size(query) > TEXT_HEADER_SIZE + MAX_ID_BYTES:
                return False
            query += get_text_size(query)
            continue
        index = load_u32(query)
        if index >= view_struct(table, TABLE).row_count or view_struct(find_part(table, index), PART).shard != LOCAL:
            return False
        if message.kind == READ_LISTS:
            reply_size += ENTRY_SIZE * view_struct(query, LIST_QUERY).length
        query += LIST_QUERY_SIZE if message.kind == READ_LISTS else 4
    if query + QUEUE_QUERY_SIZE * message.queue_count != end or reply_size > OUTPUT_CAPACITY // 2:
        return False
    cluster_count = view_struct(view_struct(context.live_state, LIVE_STATE).pool, POOL).cluster_count
    for codes in range(query, end, QUEUE_QUERY_SIZE):
        for column in range(CODE_COUNT):
            code = load_u32(codes + 4 * column)
            if code >= cluster_count and (code != NO_INDEX or column == 0):
                return False
    return True


@compile_inline
def _has_valid_header(message_address: int, size: int) -> bool:
    message = view_struct(message_address, MESSAGE)
    return (
        size >= MESSAGE_HEADER_SIZE + COPY_SIZE
        and message.protocol_version == PROTOCOL_VERSION
        and message.byte_count + COPY_SIZE == size
        and FIND_NODES <= message.kind <= READ_LISTS
        and (ITEM_LISTS <= message.table <= USER_LISTS) == (message.kind == READ_LISTS)
        and (ITEM_IDS <= message.table <= USER_IDS) == (message.kind != READ_LISTS)
        and 0 <= message.queue_count <= MAX_BATCH_SIZE
        and 0 <= message.count <= MAX_BATCH_SIZE * (1 if message.kind == READ_PROFILES else MAX_COUNT)
    )


@compile_helper
def _answer_texts(context_address: int, table: int, with_profiles: bool, text: int, count: int, target: int) -> int:
    lookups = view_struct(context_address, CONTEXT).lookups
    for start in range(0, count, LOOKUP_BLOCK_SIZE):
        block_count = min(LOOKUP_BLOCK_SIZE, count - start)
        if with_profiles:
            text = find_users(context_address, text, block_count)
            target = write_profiles(context_address, block_count, target)
            continue
        text = find_nodes(table, text, block_count, lookups)
        for lookup in range(lookups, lookups + LOOKUP_SIZE * block_count, LOOKUP_SIZE):
            node = view_struct(target, NODE)
            node.index, node.code = view_struct(lookup, LOOKUP).index, get_code(lookup, 0)
            target += NODE_SIZE
    return target


@compile_helper
def _write_ids(table: int, indexes: int, count: int, cells: int, target: int) -> int:
    for row in range(count):
        index = load_u32(indexes + 4 * row)
        store_i64(cells + 8 * row, locate_cell(find_part(table, index), index))
    prefetch_pointers(cells, cells + 8 * count, 8, 0)
    for row in range(count):
        target = copy_text(target, get_cell_text(load_i64(cells + 8 * row)))
    return target


@compile_inline
def _locate_lists(table: int, queries: int, count: int, rows: int) -> None:
    """Store the address of each LIST_QUERY's row at `rows`, and prefetch its header."""
    for number in range(count):
        index = load_u32(queries + LIST_QUERY_SIZE * number)
        store_i64(rows + 8 * number, locate_offset(find_part(table, index), index))
    prefetch_pointers(rows, rows + 8 * count, 8, 0)
    for number in range(count):
        index = load_u32(queries + LIST_QUERY_SIZE * number)
        store_i64(rows + 8 * number, locate_row(find_part(table, index), index))
    prefetch_pointers(rows, rows + 8 * count, 8, 0)


@compile_inline
def _get_prefix(queries: int, rows: int, number: int) -> tuple[int, int]:
    """Return the row of a LIST_QUERY, and the number of entries to send."""
    row, query = load_i64(rows + 8 * number), view_struct(queries + LIST_QUERY_SIZE * number, LIST_QUERY)
    return row, to_int64(min(view_struct(row, ROW_HEADER).length, query.length))


@compile_helper
def _write_lists(table: int, queries: int, count: int, rows: int, target: int) -> int:
    _locate_lists(table, queries, count, rows)
    for number in range(-_PREFETCH_DISTANCE, count):
        if number + _PREFETCH_DISTANCE < count:
            row, length = _get_prefix(queries, rows, number + _PREFETCH_DISTANCE)
            for offset in range(0, ENTRY_SIZE * length, CACHE_LINE_SIZE):
                prefetch(row + CACHE_LINE_SIZE + offset)
        if number >= 0:
            row, length = _get_prefix(queries, rows, number)
            copy_bytes(target, row, ROW_HEADER_SIZE + ENTRY_SIZE * length)
            view_struct(target, ROW_HEADER).length = length
            target += ROW_HEADER_SIZE + ENTRY_SIZE * length
    return target


@compile_helper
def _write_queues(context_address: int, queries: int, queries_end: int, probe_factor: int, target: int) -> int:
    """Write the live list of each QUEUE_QUERY. All are drafted first, so that the misses of their texts overlap."""
    context = view_struct(context_address, CONTEXT)
    live_state, draft = view_struct(context.live_state, LIVE_STATE), context.drafts
    addresses = range(queries, queries_end, QUEUE_QUERY_SIZE)
    for query in addresses:
        prefetch_other_blocks(live_state.pool, query, load_u16(query + CODES_SIZE))
    for query in addresses:
        entries = draft + LIVE_LIST_HEADER_SIZE
        end, is_degraded = read_queues(live_state.pool, query, load_u16(query + CODES_SIZE), probe_factor, entries)
        prefetch_texts(live_state.new_items, entries, end)
        draft = write_live_list_header(draft, end, end, is_degraded)
    draft = context.drafts
    for _ in addresses:
        header = view_struct(draft, LIVE_LIST)
        size = to_int64(header.byte_count)
        copy_bytes(target, draft, size)
        end, is_evicted = write_texts(live_state.new_items, draft + LIVE_LIST_HEADER_SIZE, draft + size, target + size)
        target = write_live_list_header(target, target + size, end, header.is_degraded | is_evicted)
        draft += size
    return target


@compile_helper
def _write_live_lists(context_address: int, message_address: int, target: int) -> int:
    message = view_struct(message_address, MESSAGE)
    live_state = view_struct(view_struct(context_address, CONTEXT).live_state, LIVE_STATE)
    if message.with_trending:
        end = read_trending_sample(live_state.pool, target + LIVE_LIST_HEADER_SIZE)
        target = finish_live_list(live_state.new_items, target, end, end)
    queries_end, probe_factor = message_address + message.byte_count, to_int64(message.probe_factor)
    queries = queries_end - QUEUE_QUERY_SIZE * message.queue_count
    block_size = QUEUE_QUERY_SIZE * (_STRIPES_PER_DRAFT // view_struct(live_state.pool, POOL).stripe_count)
    for block in range(queries - block_size, queries_end, block_size):
        block_end = min(block + block_size, queries_end)
        for query in range(block_end, min(block_end + block_size, queries_end), QUEUE_QUERY_SIZE):
            prefetch_home_blocks(live_state.pool, query)
        if block >= queries:
            target = _write_queues(context_address, block, block_end, probe_factor, target)
    return target


@compile_c_entry
def answer_message(context_address: int, message_address: int, size: int, reply: int) -> int:
    """Write the reply, and return its size with the padding, or MALFORMED or OVERRUN."""
    if not (_has_valid_header(message_address, size) and _has_valid_queries(context_address, message_address)):
        return MALFORMED
    context, message = view_struct(context_address, CONTEXT), view_struct(message_address, MESSAGE)
    live_state = view_struct(context.live_state, LIVE_STATE)
    user_head, item_head = get_head(live_state.users), get_head(live_state.new_items)
    table, count = get_table(context.tables, to_int64(message.table)), to_int64(message.count)
    queries = message_address + MESSAGE_HEADER_SIZE
    if message.kind == READ_IDS:
        end = reply
        for start in range(0, count, _BLOCK_LENGTH):
            end = _write_ids(table, queries + 4 * start, min(_BLOCK_LENGTH, count - start), context.lookups, end)
    elif message.kind == READ_LISTS:
        end = reply + 8
        for start in range(0, count, _BLOCK_LENGTH):
            block = queries + LIST_QUERY_SIZE * start
            end = _write_lists(table, block, min(_BLOCK_LENGTH, count - start), context.lookups, end)
        store_i64(reply, end - reply)
        end = _write_live_lists(context_address, message_address, end)
    else:
        end = _answer_texts(context_address, table, message.kind == READ_PROFILES, queries, count, reply)
    if has_overrun_reader(live_state.users, user_head) or has_overrun_reader(live_state.new_items, item_head):
        return OVERRUN
    fill_bytes(end, ROW_PADDING, 0)
    return end - reply + ROW_PADDING

"""An exact set of external IDs in shared memory, with one writer and lock-free readers.

The memory holds the size of all records, the buckets, and the records. Buckets are linked lists.
"""

from coengage.index.texts import are_texts_equal, copy_text, get_text_size, hash_text
from coengage.jit.intrinsics import (
    compile_helper,
    load_acquire,
    load_i64,
    store_i64,
    store_release,
)

ID_SET_BYTES = 2 << 30  # Only the pages in use are allocated.
MAX_RECORD_BYTES = ID_SET_BYTES - (64 << 20)
BUCKET_COUNT = 1 << 22
_BUCKETS_OFFSET = 8
_RECORDS_OFFSET = _BUCKETS_OFFSET + 8 * BUCKET_COUNT
# A record starts with the offset of the next one.
_IS_MEMBER_OFFSET, _TEXT_OFFSET = 8, 16


@compile_helper
def _find_entry(id_set: int, text: int) -> tuple[int, int]:
    """Return the ID's record (or 0), and the address of the link to it."""
    link = id_set + _BUCKETS_OFFSET + 8 * (hash_text(text) & (BUCKET_COUNT - 1))
    offset = load_acquire(link)
    while offset != 0:
        if are_texts_equal(text, id_set + offset + _TEXT_OFFSET):
            return id_set + offset, link
        link = id_set + offset
        offset = load_acquire(link)
    return 0, link


@compile_helper
def contains_id(id_set: int, text: int) -> bool:
    record = _find_entry(id_set, text)[0]
    return record != 0 and load_acquire(record + _IS_MEMBER_OFFSET) != 0


@compile_helper
def set_membership(id_set: int, text: int, is_member: bool) -> bool:
    """Return whether the ID was a member before. The caller keeps the records' size within MAX_RECORD_BYTES."""
    record, link = _find_entry(id_set, text)
    if record == 0:
        if not is_member:
            return False
        record = id_set + _RECORDS_OFFSET + load_i64(id_set)
        store_i64(id_set, load_i64(id_set) + _TEXT_OFFSET + ((get_text_size(text) + 7) & -8))
        store_i64(record, 0)  # `copy_text` writes past the previous record.
        store_i64(record + _IS_MEMBER_OFFSET, 0)
        copy_text(record + _TEXT_OFFSET, text)
        store_release(link, record - id_set)
    was_member = load_i64(record + _IS_MEMBER_OFFSET) != 0
    store_release(record + _IS_MEMBER_OFFSET, 1 if is_member else 0)
    return was_member

"""A bounded map from external IDs to records in shared memory, with one writer and lock-free readers.

Records are appended to a ring buffer, which evicts the oldest. A position counts all bytes ever appended.
Readers ignore the oldest eighth of the ring, so a record that a reader found stays intact until the
writer has appended that much.
"""

from coengage.index.formats import FIRST_LIVE_KEY
from coengage.index.texts import are_texts_equal, copy_text
from coengage.jit.intrinsics import (
    compile_helper,
    compile_inline,
    load_acquire,
    prefetch,
    store_release,
    view_struct,
)
from coengage.jit.memory import CACHE_LINE_SIZE, define_struct

# `head` is the address of the next position. A record holds its ID at `text_offset`.
STORE = define_struct("head", "buckets", "bucket_mask", "ring", "capacity", "text_offset")
RECORD_FIELDS = ("position", "id_hash")
RECORD = define_struct(*RECORD_FIELDS)
RECORD_HEADER_SIZE = RECORD.itemsize
RING_PADDING = 1 << 17  # A record does not wrap around: it extends into this padding.
MAX_PROBE_COUNT = 32

# A bucket holds 23 bits of the ID's hash above the position, in units of the alignment.
_ALIGNMENT_BITS = 4
_POSITION_BITS = 40
_POSITION_MASK = (1 << _POSITION_BITS) - 1
_TOMBSTONE = -(1 << 63)
_KEY_MASK = (1 << 32) - 1 - FIRST_LIVE_KEY


@compile_inline
def _get_tag(id_hash: int) -> int:
    return ((id_hash >> 32) & 0x7FFFFF) | 1


@compile_inline
def get_head(store: int) -> int:
    return load_acquire(view_struct(store, STORE).head)


@compile_inline
def locate_bucket(store_address: int, id_hash: int) -> int:
    store = view_struct(store_address, STORE)
    return store.buckets + 8 * (id_hash & store.bucket_mask)


@compile_inline
def _locate_record(store_address: int, position: int) -> int:
    """Return the address of the record at `position`, or 0 if it was evicted."""
    store = view_struct(store_address, STORE)
    is_readable = get_head(store_address) - position < store.capacity - (store.capacity >> 3)
    return store.ring + (position & (store.capacity - 1)) if is_readable else 0


@compile_inline
def has_overrun_reader(store: int, earlier_head: int) -> bool:
    """Return whether records that were readable at `earlier_head` may have been overwritten."""
    return get_head(store) - earlier_head > view_struct(store, STORE).capacity >> 4


@compile_inline
def prefetch_record(store: int, id_hash: int) -> None:
    record = _locate_record(store, (load_acquire(locate_bucket(store, id_hash)) & _POSITION_MASK) << _ALIGNMENT_BITS)
    prefetch(record)
    prefetch(record + CACHE_LINE_SIZE)


@compile_helper
def find_record(store: int, id_hash: int, text: int) -> tuple[int, int]:
    """Return the ID's record (or 0), and its bucket (or the bucket that a new record should replace)."""
    first_bucket = locate_bucket(store, id_hash)
    oldest_bucket, oldest_position = first_bucket, _POSITION_MASK
    for bucket in range(first_bucket, first_bucket + 8 * MAX_PROBE_COUNT, 8):
        word = load_acquire(bucket)
        position = word & _POSITION_MASK if word > 0 else -1  # A free bucket precedes the record at position 0.
        if word >> _POSITION_BITS == _get_tag(id_hash):
            record = _locate_record(store, position << _ALIGNMENT_BITS)
            if record != 0 and are_texts_equal(text, record + view_struct(store, STORE).text_offset):
                return record, bucket
        if position < oldest_position:
            oldest_bucket, oldest_position = bucket, position
        if word == 0:
            break
    return 0, oldest_bucket


@compile_inline
def needs_relocation(store: int, record: int) -> bool:
    """Return whether `record` is in the older half of the ring. The writer copies such a record when it is used."""
    return get_head(store) - view_struct(record, RECORD).position > view_struct(store, STORE).capacity >> 1


@compile_helper
def allocate_record(store_address: int, id_hash: int, text: int, size: int) -> int:
    """Append a record of `size` bytes in all, which readers can't find before `publish_record`."""
    store, position = view_struct(store_address, STORE), get_head(store_address)
    store_release(store.head, position - (-size >> _ALIGNMENT_BITS << _ALIGNMENT_BITS))
    address = _locate_record(store_address, position)
    record = view_struct(address, RECORD)
    record.position, record.id_hash = position, id_hash
    copy_text(address + store.text_offset, text)
    return address


@compile_inline
def publish_record(bucket: int, record_address: int) -> None:
    record = view_struct(record_address, RECORD)
    store_release(bucket, (_get_tag(record.id_hash) << _POSITION_BITS) | (record.position >> _ALIGNMENT_BITS))


@compile_inline
def remove_record(bucket: int) -> None:
    store_release(bucket, _TOMBSTONE)


@compile_inline
def get_live_key(record: int) -> int:
    """Return the item key that refers to `record`."""
    return FIRST_LIVE_KEY + ((view_struct(record, RECORD).position >> _ALIGNMENT_BITS) & _KEY_MASK)


@compile_inline
def locate_live_key(store_address: int, key: int) -> int:
    store = view_struct(store_address, STORE)
    return store.ring + (((key & _KEY_MASK) << _ALIGNMENT_BITS) & (store.capacity - 1))


@compile_inline
def find_live_key(store: int, key: int) -> int:
    """Return the record that `key` refers to, or 0 if it was evicted."""
    record = locate_live_key(store, key)
    position = view_struct(record, RECORD).position
    is_current = get_live_key(record) == key and 0 <= position < get_head(store)
    return record if is_current and _locate_record(store, position) == record else 0

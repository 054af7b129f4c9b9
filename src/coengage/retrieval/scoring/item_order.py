"""An order of items that is the same on every server, whatever the order in which it applied the log."""

from coengage.jit.arrays import as_bytes, fill_array
from coengage.jit.intrinsics import compile_helper, compile_inline, to_int64
from coengage.jit.types import Array, UInt32
from coengage.live.item_queues import get_queue_id
from coengage.live.items import LiveItems
from coengage.retrieval.scoring.accumulator import POSITION_COUNT, Accumulator

MAX_SORTED_COUNT = POSITION_COUNT // 2
_DIGIT_COUNT = 256
_MAX_INSERTION_COUNT = 48


@compile_inline
def _sort_by_insertion(words: Array[int]) -> None:
    for end in range(1, len(words)):
        index, word = end, words[end]
        while index > 0 and words[index - 1] > word:
            words[index], index = words[index - 1], index - 1
        words[index] = word


@compile_inline
def _sort_by_digit(words: Array[int], target: Array[int], shift: int, offsets: Array[UInt32]) -> None:
    fill_array(as_bytes(offsets[: _DIGIT_COUNT + 1]), 0)
    for row in range(len(words)):
        offsets[(words[row] >> shift & _DIGIT_COUNT - 1) + 1] += 1
    for digit in range(_DIGIT_COUNT):
        offsets[digit + 1] += offsets[digit]
    for row in range(len(words)):
        digit = words[row] >> shift & _DIGIT_COUNT - 1
        target[offsets[digit]] = words[row]
        offsets[digit] += 1


@compile_helper
def sort_entries_by_item(accumulator: Accumulator, items: LiveItems, start: int) -> None:
    """Order up to MAX_SORTED_COUNT keys and scores from `start` on by index, and new items by the hash of their ID."""
    keys, scores, length = accumulator.keys[start:], accumulator.scores[start:], accumulator.end - start
    words, other_words = accumulator.order_words[:length], accumulator.order_words[MAX_SORTED_COUNT:][:length]
    used_bits, shift = 0, 16
    for row in range(length):
        words[row] = get_queue_id(items, keys[row]) * POSITION_COUNT + row
        used_bits |= words[row]
    if length <= _MAX_INSERTION_COUNT:
        _sort_by_insertion(words)
    while length > _MAX_INSERTION_COUNT and used_bits >> shift != 0:
        _sort_by_digit(words, other_words, shift, accumulator.selected)
        words, other_words, shift = other_words, words, shift + 8
    for row in range(length):
        words[row] = scores[words[row] % POSITION_COUNT] << 32 | keys[words[row] % POSITION_COUNT]
    for row in range(length):
        keys[row], scores[row] = words[row] & 0xFFFFFFFF, words[row] >> 32


@compile_inline
def sort_by_item(accumulator: Accumulator, items: LiveItems) -> None:
    """Order all entries, and thereby their ties."""
    sort_entries_by_item(accumulator, items, to_int64(1))

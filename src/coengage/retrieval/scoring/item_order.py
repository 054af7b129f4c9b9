"""An order of items that is the same on every server, whatever the order in which it applied the log."""

from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array
from coengage.live.item_queues import get_queue_id
from coengage.live.items import LiveItems
from coengage.retrieval.scoring.accumulator import POSITION_COUNT, Accumulator


@compile_inline
def _sift_down(heap: Array[int], index: int, word: int) -> None:
    while 2 * index + 1 < len(heap):
        child = 2 * index + 1
        child += heap[min(child + 1, len(heap) - 1)] > heap[child]
        if heap[child] <= word:
            break
        heap[index], index = heap[child], child
    heap[index] = word


@compile_helper
def sort_by_item(accumulator: Accumulator, items: LiveItems) -> None:
    """Order the keys and scores, and thereby their ties, by index, and those of new items by the hash of their ID."""
    keys, scores, words = accumulator.keys[1:], accumulator.scores[1:], accumulator.order_words[: accumulator.end - 1]
    for row in range(len(words)):
        words[row] = get_queue_id(items, keys[row]) * POSITION_COUNT + row
    for index in range(len(words) // 2 - 1, -1, -1):
        _sift_down(words, index, words[index])
    for end in range(len(words) - 1, 0, -1):
        word, words[end] = words[end], words[0]
        _sift_down(words[:end], 0, word)
    for row in range(len(words)):
        words[row] = scores[words[row] % POSITION_COUNT] << 32 | keys[words[row] % POSITION_COUNT]
    for row in range(len(words)):
        keys[row], scores[row] = words[row] & 0xFFFFFFFF, words[row] >> 32

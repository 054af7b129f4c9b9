"""The ranks of the version's popular items, and their cells in rank order, which a request can scan quickly.

`popular_ranks` is a hash table of `key << 32 | rank + 1`. `popular_cells` has PLANE_COUNT words per attribute and rank.
The first is the cell, with only some values of a set. For an attribute with sets, the others continue a bitmap of the
item's values. Every value in these words is the item's, so one that a request rejects suffices to skip the item.
"""

from coengage.index.attributes.cells import SINGLE_CELL, UNKNOWN_CELL
from coengage.jit.arrays import order_memory, prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, UInt32
from coengage.jit.vectors import LANE_COUNT
from coengage.retrieval.attributes.store import PLANE_COUNT, Attributes, list_values, read_cells

_BITMAP_RANK_COUNT = 1 << 17  # Only a request that meets hidden items scans more.


@compile_inline
def _get_first_index(attributes: Attributes, key: int) -> int:
    return (key * 0x9E3779B1 & 0xFFFFFFFF) * len(attributes.popular_ranks) >> 32


@compile_inline
def _find_index(attributes: Attributes, key: int) -> int:
    """Return the index of the key's word, or else of a zero."""
    words, index = attributes.popular_ranks, _get_first_index(attributes, key)
    while (words[index] != 0) & (words[index] >> 32 & 0xFFFFFFFF != key):
        index = index + 1 if index + 1 < len(words) else 0
    return index


@compile_inline
def prefetch_popular_rank(attributes: Attributes, key: int) -> None:
    prefetch_element(attributes.popular_ranks, _get_first_index(attributes, key))


@compile_inline
def get_popular_rank(attributes: Attributes, key: int) -> int:
    """Return the item's index in `popular_items`, or their number."""
    word = attributes.popular_ranks[_find_index(attributes, key)]
    return (word & 0xFFFFFFFF) - 1 if word != 0 else len(attributes.popular_items)


@compile_helper
def index_popular_items(attributes: Attributes) -> None:
    for rank in range(len(attributes.popular_items)):
        key = attributes.popular_items[rank]
        attributes.popular_ranks[_find_index(attributes, key)] = key << 32 | rank + 1


@compile_inline
def get_popular_words(attributes: Attributes, attribute: int, plane: int) -> Array[UInt32]:
    """A vector can be loaded at any rank."""
    length = len(attributes.popular_items) + LANE_COUNT
    return attributes.popular_cells[length * (PLANE_COUNT * attribute + plane) :]


@compile_helper
def set_popular_cell(attributes: Attributes, attribute: int, rank: int, cell: int, numbers: Array[UInt32]) -> None:
    """`numbers` is scratch memory."""
    attributes.totals.set_attributes |= int(cell > UNKNOWN_CELL) << attribute
    order_memory()
    if attributes.totals.set_attributes >> attribute & 1:
        count, index = list_values(attributes, attribute, attributes.popular_items[rank], cell, numbers), 0
        for plane in range(PLANE_COUNT if rank < _BITMAP_RANK_COUNT else 1):
            word = 0
            while index < count and numbers[index] >> 5 == plane:
                word, index = word | 1 << (numbers[index] & 31), index + 1
            if plane != 0:
                get_popular_words(attributes, attribute, plane)[rank] = word
            elif cell > UNKNOWN_CELL:
                cell = word % SINGLE_CELL or SINGLE_CELL + numbers[count - 1]
    get_popular_words(attributes, attribute, 0)[rank] = cell


@compile_helper
def load_popular_cells(attributes: Attributes, attribute: int, numbers: Array[UInt32]) -> None:
    cells = get_popular_words(attributes, attribute, 0)
    read_cells(attributes, attribute, attributes.popular_items, cells)
    for rank in range(len(attributes.popular_items)):
        set_popular_cell(attributes, attribute, rank, cells[rank], numbers)

"""The ranks of the version's popular items, and their cells in rank order, which a request can scan quickly.

`popular_ranks` is a hash table of `key << 32 | rank + 1`. `popular_cells` has only some of a set's values.
"""

from coengage.index.attributes.cells import MASK_VALUE_COUNT, SINGLE_CELL, UNKNOWN_CELL
from coengage.jit.arrays import order_memory, prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, UInt32
from coengage.jit.vectors import LANE_COUNT
from coengage.retrieval.attributes.store import Attributes, list_values, read_cells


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
def get_popular_cells(attributes: Attributes, attribute: int) -> Array[UInt32]:
    """A vector can be loaded at any rank."""
    return attributes.popular_cells[(len(attributes.popular_items) + LANE_COUNT) * attribute :]


@compile_helper
def set_popular_cell(attributes: Attributes, attribute: int, rank: int, cell: int, numbers: Array[UInt32]) -> None:
    """`numbers` is scratch memory."""
    if cell > UNKNOWN_CELL:
        attributes.totals.set_attributes |= 1 << attribute
        order_memory()
        mask = 0
        for index in range(list_values(attributes, attribute, attributes.popular_items[rank], cell, numbers)):
            mask |= 1 << numbers[index] if numbers[index] < MASK_VALUE_COUNT else 0
        cell = mask if mask != 0 else SINGLE_CELL + numbers[0]
    get_popular_cells(attributes, attribute)[rank] = cell


@compile_helper
def load_popular_cells(attributes: Attributes, attribute: int, numbers: Array[UInt32]) -> None:
    cells = get_popular_cells(attributes, attribute)
    read_cells(attributes, attribute, attributes.popular_items, cells)
    for rank in range(len(attributes.popular_items)):
        set_popular_cell(attributes, attribute, rank, cells[rank], numbers)

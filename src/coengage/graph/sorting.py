"""Sorts and groups integer keys. Sorting packed (key, position) words is far faster than NumPy's argsort."""

from collections.abc import Iterator, Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array

Integers: TypeAlias = NDArray[np.integer[Any]]

PREFETCH_DISTANCE = 24  # In indexes.
_MAX_RADIX_BITS, _MAX_RADIX_PASSES = 11, 3  # Wider keys are faster in NumPy's sort.


def _pack_digits(keys: Sequence[Integers], digit_bits: int) -> Iterator[tuple[NDArray[np.uint64], int]]:
    """Yield the digits of the concatenated `keys`, least significant first, and their widths.

    Bits above `digit_bits` are arbitrary.
    """
    digit, used_bits = np.empty(0, np.uint64), 0
    for key in reversed(keys):
        key_bits, shift = int(key.max(initial=0)).bit_length(), 0
        while shift < key_bits:
            part = key.astype(np.uint64)
            if shift:
                part >>= shift
            if used_bits:
                part <<= used_bits
                part |= digit
            bit_count = min(key_bits - shift, digit_bits - used_bits)
            digit, used_bits, shift = part, (used_bits + bit_count) % digit_bits, shift + bit_count
            if used_bits == 0:
                yield digit, digit_bits
    if used_bits:
        yield digit, used_bits


@compile_entry
def _sort_by_radix(words: Array[int], shift: int, starts: Array[int], output: Array[int]) -> None:
    mask, total = len(starts) - 1, 0
    for row in range(len(words)):
        starts[words[row] >> shift & mask] += 1
    for digit in range(len(starts)):
        starts[digit], total = total, total + starts[digit]
    for row in range(len(words)):
        word = words[row]
        target = starts[word >> shift & mask]
        prefetch_element(output, target + 8)
        output[target], starts[word >> shift & mask] = word, target + 1


def _sort_words(words: NDArray[np.uint64], shift: int, bit_count: int) -> NDArray[np.uint64]:
    """Sort `words`, which have `bit_count` bits from `shift` on, and ascend in the bits below."""
    pass_count = -(-bit_count // _MAX_RADIX_BITS)
    if pass_count > _MAX_RADIX_PASSES or len(words) < 1 << _MAX_RADIX_BITS:
        words.sort()
        return words
    radix_bits, output = -(-bit_count // pass_count), np.empty_like(words)
    for pass_shift in range(shift, shift + bit_count, radix_bits):
        starts = Array[int](int, np.zeros(1 << min(radix_bits, shift + bit_count - pass_shift), np.int64))
        _sort_by_radix(Array(int, words.view(np.int64)), pass_shift, starts, Array(int, output.view(np.int64)))
        words, output = output, words
    return words


def sort_lexically(*keys: Integers) -> NDArray[np.int64]:
    """Return the stable ascending order of non-negative `keys`. The first key is the most significant."""
    positions = np.arange(len(keys[0]), dtype=np.uint64)
    position_bits = len(positions).bit_length()
    order = None
    for digit, bit_count in _pack_digits(keys, 64 - position_bits):
        words = digit if order is None else digit[order]
        words <<= position_bits
        words |= positions
        words = _sort_words(words, position_bits, bit_count)
        words &= (1 << position_bits) - 1
        order = words.view(np.int64) if order is None else order[words.view(np.int64)]
    return positions.view(np.int64) if order is None else order


def mark_run_starts(*sorted_keys: Integers) -> NDArray[np.bool_]:
    """Return a mask of the positions where any of `sorted_keys` differs from the previous position."""
    is_start = np.zeros(len(sorted_keys[0]), np.bool_)
    is_start[:1] = True
    for key in sorted_keys:
        is_start[1:] |= key[1:] != key[:-1]
    return is_start


@compile_entry
def _number_keys(keys: Array[int], order: Array[int], distinct_keys: Array[int], indexes: Array[int]) -> int:
    count, previous_key = 0, -1
    for position in range(len(order)):
        next_row = order[min(position + PREFETCH_DISTANCE, len(order) - 1)]
        prefetch_element(keys, next_row)
        prefetch_element(indexes, next_row)
        key = keys[order[position]]
        count, previous_key = count + (key != previous_key), key
        distinct_keys[count - 1], indexes[order[position]] = key, count - 1
    return count


def find_distinct(keys: Integers) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the sorted distinct `keys`, which are not negative, and each key's index among them."""
    distinct_keys, indexes = np.empty(len(keys), np.int64), np.empty(len(keys), np.int64)
    count = _number_keys(*(Array.convert(int, array) for array in (keys, sort_lexically(keys), distinct_keys, indexes)))
    return distinct_keys[:count], indexes

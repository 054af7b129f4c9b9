"""An item's values of one attribute, as a 32-bit cell. It is one of:

    below SINGLE_CELL   a bit mask of numbers below MASK_VALUE_COUNT, so that 0 is an item without values
    from SINGLE_CELL    one number
    UNKNOWN_CELL        the values did not fit, and no request that names the attribute gets the item
    above UNKNOWN_CELL  the offset of a set in the item's cell file
    from LIVE_SET_CELL  the position of a set in the live state

A file stores codes. In a column of masks, a code is its cell. Otherwise 0 has no value, the codes up to the number of
values have one, and the others stand for the cells from UNKNOWN_CELL on.

A set is encoded like an ID. Its first byte is the size of each of the ascending numbers that follow, or 0 before the
32-bit words of a bitmap.
"""

from coengage.events.attributes import MAX_VALUE_COUNT
from coengage.index.encoded_ids import COPY_SIZE, ID_HEADER_SIZE, get_encoded_size
from coengage.jit.arrays import as_int64, as_uint16, as_uint32, fill_array
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, UInt32
from coengage.jit.vectors import LANE_COUNT, find_first_lane, find_last_lane, load_vector

NUMBER_BITS = 25
MAX_DISTINCT_VALUES = 1 << NUMBER_BITS
MASK_VALUE_COUNT = 31
SINGLE_CELL = 1 << MASK_VALUE_COUNT
UNKNOWN_CELL = SINGLE_CELL + MAX_DISTINCT_VALUES
LIVE_SET_CELL = 3 << 30
SET_HEADER_SIZE = ID_HEADER_SIZE + 1
MAX_SET_SIZE = SET_HEADER_SIZE + 4 * MAX_VALUE_COUNT + COPY_SIZE  # With the padding that a comparison needs.
SET_PADDING = 4 * LANE_COUNT  # Bytes that a reader may load after a set.
_ELEMENTS_PER_STEP = 4


@compile_inline
def read_code(codes: Bytes, width: int, row: int) -> int:
    return as_int64(codes[row * width >> 3 :])[0] >> (row * width & 7) & (1 << width) - 1


@compile_helper
def write_set(target: Bytes, numbers: Array[UInt32]) -> int:
    """Encode the ascending `numbers` in the smaller form, and return the encoded size."""
    max_number, body = numbers[len(numbers) - 1], target[SET_HEADER_SIZE:]
    element_size, bitmap_size = find_last_lane(max_number | 1) // 8 + 1, 4 * (max_number // 32 + 1)
    size = min(bitmap_size, element_size * len(numbers))
    if size == bitmap_size:
        fill_array(body[:size], 0)
        for index in range(len(numbers)):
            body[numbers[index] >> 3] |= 1 << (numbers[index] & 7)
    else:
        for offset in range(size):
            body[offset] = numbers[offset // element_size] >> 8 * (offset % element_size)
    as_uint16(target)[0], target[ID_HEADER_SIZE] = 1 + size, 0 if size == bitmap_size else element_size
    return SET_HEADER_SIZE + size


@compile_inline
def _read_element(encoded_set: Bytes, offset: int) -> int:
    return as_uint32(encoded_set[offset:])[0] & (1 << 8 * encoded_set[ID_HEADER_SIZE]) - 1


@compile_inline
def list_bits(word: int, first_number: int, numbers: Array[UInt32]) -> int:
    """Write `first_number` plus the index of each bit of `word`, and return how many there are."""
    count = 0
    while word != 0:
        numbers[count] = first_number + find_first_lane(word)
        word, count = word & (word - 1), count + 1
    return count


@compile_helper
def list_set_values(encoded_set: Bytes, numbers: Array[UInt32]) -> int:
    """Write the set's ascending numbers, and return how many there are."""
    element_size, count, offset = encoded_set[ID_HEADER_SIZE], 0, SET_HEADER_SIZE
    while offset < get_encoded_size(encoded_set):
        if element_size == 0:
            count += list_bits(as_uint32(encoded_set[offset:])[0], 8 * (offset - SET_HEADER_SIZE), numbers[count:])
            offset += 4
        else:
            numbers[count], count, offset = _read_element(encoded_set, offset), count + 1, offset + element_size
    return count


@compile_inline
def intersects_set(encoded_set: Bytes, bitmap: Array[UInt32]) -> bool:
    """Most sets take one step, so that no branch depends on their length."""
    element_size, size, offset = encoded_set[ID_HEADER_SIZE], get_encoded_size(encoded_set), SET_HEADER_SIZE
    common_bits = 0
    while offset < size and common_bits == 0:
        if element_size == 0:
            word_index = offset - SET_HEADER_SIZE >> 2
            lanes = load_vector(as_uint32(encoded_set[offset:]), 0) & load_vector(bitmap, word_index) != 0
            common_bits, offset = lanes & (1 << min(size - offset >> 2, LANE_COUNT)) - 1, offset + 4 * LANE_COUNT
        else:
            for _ in range(_ELEMENTS_PER_STEP):
                number = _read_element(encoded_set, min(offset, size - element_size))
                common_bits, offset = common_bits | bitmap[number >> 5] >> (number & 31) & 1, offset + element_size
    return common_bits != 0


@compile_inline
def contains_number(encoded_set: Bytes, number: int) -> bool:
    element_size, size, offset = encoded_set[ID_HEADER_SIZE], get_encoded_size(encoded_set), SET_HEADER_SIZE
    if element_size == 0:
        return offset + (number >> 3) < size and encoded_set[offset + (number >> 3)] >> (number & 7) & 1 != 0
    while offset < size and _read_element(encoded_set, offset) < number:
        offset += element_size
    return offset < size and _read_element(encoded_set, offset) == number

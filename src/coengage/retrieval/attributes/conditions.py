"""A request's `filter`, `exclude_filter` and `max_per_value`, resolved to this server's attributes and value numbers.

Each option is a list of encoded terms: "name:value", or "name:limit" in `max_per_value`.
"""

from coengage.events.attributes import MAX_VALUE_COUNT
from coengage.index.attributes.cells import MAX_DISTINCT_VALUES, NUMBER_BITS
from coengage.index.attributes.columns import ATTRIBUTE_CAPACITY
from coengage.index.encoded_ids import COPY_SIZE, ID_HEADER_SIZE, get_encoded_size, write_id
from coengage.index.formats import NO_INDEX
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt16, UInt32
from coengage.retrieval.attributes.store import Attributes, find_name, find_value, get_value_code
from coengage.retrieval.requests import MAX_COUNT, MAX_TERM_BYTES, MAX_TERM_COUNT

_COLON, _DIGIT_ZERO = b":0"
_CODE_COUNT = ATTRIBUTE_CAPACITY * MAX_DISTINCT_VALUES
_MAX_COUNTED_CODES = (MAX_COUNT + 1) * ATTRIBUTE_CAPACITY * MAX_VALUE_COUNT
_MAX_ENTRY_COUNT = 1 << 16


class ValueSet(Struct):
    attributes: int  # A bit for each attribute that the set applies to, even if it has none of its values.
    bitmap: Array[UInt32]  # By value code.
    word_counts: Array[int]  # By attribute: the words of its bitmap up to the last with a bit.
    codes: Array[UInt32]
    code_count: int


class Conditions(Struct):
    attributes: Attributes
    required: ValueSet  # An item needs one of these values for each of their attributes.
    rejected: ValueSet  # The excluded values, and those that have reached their limit.
    first_attributes: int  # A bit for each attribute that is likely to remove the most entries.
    rejected_shares: Array[float]  # By attribute, in the latest scan of popular items. They only order the work.
    matches_nothing: bool
    unknown_excluded_count: int  # The terms of `exclude_filter` that no item has had.
    limited_attributes: int
    limits: Array[int]  # By attribute.
    result_counts: Array[UInt16]  # By value code.
    counted_codes: Array[UInt32]  # One element for each increment of `result_counts`.
    counted_code_count: int
    # Scratch memory.
    encoded_term: Bytes
    cells: Array[UInt32]


def _create_value_set(max_count: int) -> ValueSet:
    return ValueSet(
        word_counts=allocate_array(int, ATTRIBUTE_CAPACITY),
        bitmap=allocate_array(UInt32, _CODE_COUNT // 32),
        codes=allocate_array(UInt32, max_count + 1),
    )


def create_conditions(attributes: Attributes) -> Conditions:
    return Conditions(
        attributes=attributes,
        required=_create_value_set(2 * MAX_TERM_COUNT),
        rejected=_create_value_set(2 * MAX_TERM_COUNT + _MAX_COUNTED_CODES),
        limits=allocate_array(int, ATTRIBUTE_CAPACITY),
        rejected_shares=allocate_array(float, ATTRIBUTE_CAPACITY),
        result_counts=allocate_array(UInt16, _CODE_COUNT),
        counted_codes=allocate_array(UInt32, _MAX_COUNTED_CODES),
        encoded_term=allocate_array(UInt8, ID_HEADER_SIZE + MAX_TERM_BYTES + COPY_SIZE),
        cells=allocate_array(UInt32, _MAX_ENTRY_COUNT),
    )


@compile_inline
def get_bitmap(values: ValueSet, attribute: int) -> Array[UInt32]:
    """Return the bits of the attribute's values, by number."""
    return values.bitmap[attribute * (MAX_DISTINCT_VALUES // 32) :]


@compile_inline
def contains_code(values: ValueSet, code: int) -> bool:
    return values.bitmap[code >> 5] >> (code & 31) & 1 != 0


@compile_inline
def add_code(values: ValueSet, code: int) -> None:
    values.codes[values.code_count] = code
    values.code_count += not contains_code(values, code)
    values.bitmap[code >> 5] |= 1 << (code & 31)
    attribute, word_index = code >> NUMBER_BITS, code % MAX_DISTINCT_VALUES >> 5
    values.word_counts[attribute] = max(values.word_counts[attribute], word_index + 1)
    values.attributes |= 1 << attribute


@compile_helper
def _clear_values(values: ValueSet) -> None:
    for index in range(values.code_count):
        values.bitmap[values.codes[index] >> 5] = values.word_counts[values.codes[index] >> NUMBER_BITS] = 0
    values.attributes = values.code_count = 0


@compile_inline
def _get_first_text(terms: Bytes) -> Bytes:
    return terms[ID_HEADER_SIZE : get_encoded_size(terms)]


@compile_helper
def _split_term(conditions: Conditions, encoded_term: Bytes) -> tuple[int, Bytes]:
    """Return the attribute that the term names, or NO_INDEX, and the text after its first colon."""
    text, length = _get_first_text(encoded_term), 0
    while length < len(text) and text[length] != _COLON:
        length += 1
    write_id(conditions.encoded_term, text[:length])
    attribute = find_name(conditions.attributes, conditions.encoded_term)
    conditions.matches_nothing |= attribute == NO_INDEX and conditions.attributes.totals.has_dropped_names
    return attribute, text[min(length + 1, len(text)) :]


@compile_helper
def _find_term(conditions: Conditions, encoded_term: Bytes) -> tuple[int, int]:
    """Return the attribute and the value's number. Either may be NO_INDEX."""
    attribute, _ = _split_term(conditions, encoded_term)
    if attribute == NO_INDEX:
        return NO_INDEX, NO_INDEX
    write_id(conditions.encoded_term, _get_first_text(encoded_term))  # A comparison needs the copy's padding.
    return attribute, find_value(conditions.attributes, attribute, conditions.encoded_term)


@compile_helper
def has_unknown_name(conditions: Conditions, terms: Bytes) -> bool:
    while len(terms) and _split_term(conditions, terms)[0] != NO_INDEX:
        terms = terms[get_encoded_size(terms) :]
    return len(terms) != 0


@compile_helper
def _resolve_values(conditions: Conditions, terms: Bytes, values: ValueSet) -> tuple[bool, int]:
    """Return whether a name is unknown, and the number of unknown values."""
    _clear_values(values)
    has_unknown_attribute, unknown_count = False, 0
    while len(terms):
        attribute, number = _find_term(conditions, terms)
        if number != NO_INDEX:
            add_code(values, get_value_code(attribute, number))
        elif attribute != NO_INDEX:
            values.attributes |= 1 << attribute
        has_unknown_attribute |= attribute == NO_INDEX
        unknown_count, terms = unknown_count + (number == NO_INDEX), terms[get_encoded_size(terms) :]
    return has_unknown_attribute, unknown_count


@compile_helper
def _resolve_limits(conditions: Conditions, terms: Bytes) -> None:
    """If an attribute is repeated, its lowest limit applies."""
    for index in range(conditions.counted_code_count):
        conditions.result_counts[conditions.counted_codes[index]] = 0
    conditions.counted_code_count = conditions.limited_attributes = 0
    while len(terms):
        (attribute, digits), limit = _split_term(conditions, terms), 0
        for index in range(len(digits)):
            limit = min(10 * limit + digits[index] - _DIGIT_ZERO, MAX_COUNT)
        if attribute != NO_INDEX:
            is_repeated = conditions.limited_attributes >> attribute & 1
            conditions.limits[attribute] = min(limit, conditions.limits[attribute]) if is_repeated else limit
            conditions.limited_attributes |= 1 << attribute
        terms = terms[get_encoded_size(terms) :]


@compile_helper
def resolve_conditions(conditions: Conditions, included: Bytes, excluded: Bytes, limits: Bytes) -> None:
    conditions.matches_nothing, conditions.first_attributes = False, 0
    has_unknown_attribute, _ = _resolve_values(conditions, included, conditions.required)
    conditions.matches_nothing |= has_unknown_attribute
    _, conditions.unknown_excluded_count = _resolve_values(conditions, excluded, conditions.rejected)
    _resolve_limits(conditions, limits)


@compile_helper
def are_conditions_current(conditions: Conditions, excluded: Bytes) -> bool:
    """Return false if the first item has got one of the `excluded` values since they were resolved."""
    unknown_count = 0
    while len(excluded) and conditions.unknown_excluded_count:
        unknown_count += _find_term(conditions, excluded)[1] == NO_INDEX
        excluded = excluded[get_encoded_size(excluded) :]
    return unknown_count == conditions.unknown_excluded_count


@compile_inline
def get_filtered_attributes(conditions: Conditions) -> int:
    """Return a bit for each attribute by which entries are now removed."""
    return conditions.required.attributes | conditions.rejected.attributes


@compile_inline
def names_incomplete_attribute(conditions: Conditions) -> bool:
    totals, named_attributes = conditions.attributes.totals, get_filtered_attributes(conditions)
    has_unknown_cells = (named_attributes | conditions.limited_attributes) & totals.incomplete_attributes != 0
    return has_unknown_cells or (conditions.matches_nothing and totals.has_dropped_names)

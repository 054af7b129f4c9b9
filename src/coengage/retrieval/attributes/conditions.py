"""A request's `filter`, `exclude_filter` and `max_per_value`, resolved to this server's attributes and value numbers.

Each option is a list of encoded terms: "name:value", or "name:limit" in `max_per_value`.
"""

from coengage.events.attributes import MAX_ATTRIBUTE_COUNT, MAX_VALUE_COUNT
from coengage.index.encoded_ids import COPY_SIZE, ID_HEADER_SIZE, get_encoded_size, hash_id, write_id
from coengage.index.formats import NO_INDEX
from coengage.jit.arrays import as_bytes, fill_array
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt16, UInt32
from coengage.jit.vectors import LANE_COUNT
from coengage.live.id_map import NO_POSITION, find_position, get_node
from coengage.retrieval.attributes.store import (
    BITMAP_VALUE_COUNT,
    BITMAP_WORD_COUNT,
    MAX_DISTINCT_VALUES,
    NUMBER_BITS,
    Attributes,
    contains_element,
    get_column,
)
from coengage.retrieval.requests import MAX_COUNT, MAX_TERM_BYTES, MAX_TERM_COUNT

_COLON, _DIGIT_ZERO = b":0"
_CLAUSE_WORD_COUNT = BITMAP_WORD_COUNT + 2 * MAX_TERM_COUNT


class Clause(Struct):
    """The values of one attribute in `filter`, or in `exclude_filter`."""

    attribute: int
    is_excluded: bool
    cells: Array[UInt32]
    bitmap: Array[UInt32]  # Of the numbers below BITMAP_VALUE_COUNT.
    numbers: Array[UInt32]
    number_count: int


class Conditions(Struct):
    attributes: Attributes
    clauses: Array[Clause]
    clause_count: int
    clause_words: Array[UInt32]  # The memory of their bitmaps and numbers.
    matches_nothing: bool
    unknown_excluded_count: int  # The terms of `exclude_filter` that no item has had.
    named_attributes: int  # A bit per attribute.
    limited_attributes: int
    limits: Array[int]  # By attribute.
    result_counts: Array[UInt16]  # By value code.
    counted_codes: Array[UInt32]  # One element for each increment of `result_counts`.
    counted_code_count: int
    # Scratch memory.
    encoded_term: Bytes
    lane_cells: Array[UInt32]


def create_conditions(attributes: Attributes) -> Conditions:
    return Conditions(
        attributes=attributes,
        clauses=allocate_array(Clause, 2 * MAX_ATTRIBUTE_COUNT),
        clause_words=allocate_array(UInt32, 2 * MAX_ATTRIBUTE_COUNT * _CLAUSE_WORD_COUNT),
        limits=allocate_array(int, MAX_ATTRIBUTE_COUNT),
        result_counts=allocate_array(UInt16, MAX_ATTRIBUTE_COUNT * MAX_DISTINCT_VALUES),
        counted_codes=allocate_array(UInt32, (MAX_COUNT + 1) * MAX_ATTRIBUTE_COUNT * MAX_VALUE_COUNT),
        encoded_term=allocate_array(UInt8, ID_HEADER_SIZE + MAX_TERM_BYTES + COPY_SIZE),
        lane_cells=allocate_array(UInt32, LANE_COUNT),
    )


@compile_inline
def _get_first_text(terms: Bytes) -> Bytes:
    return terms[ID_HEADER_SIZE : get_encoded_size(terms)]


@compile_helper
def _find_term(conditions: Conditions, text: Bytes) -> int:
    attributes, encoded_term = conditions.attributes, conditions.encoded_term
    write_id(encoded_term, text)  # The copy has the padding that a comparison reads.
    position = find_position(attributes.terms, encoded_term, hash_id(encoded_term))
    return NO_INDEX if position == NO_POSITION else get_node(attributes.terms, position).value


@compile_helper
def _split_term(conditions: Conditions, encoded_term: Bytes) -> tuple[int, Bytes]:
    """Return the attribute that the term names, or NO_INDEX, and the text after its first colon."""
    text, length = _get_first_text(encoded_term), 0
    while length < len(text) and text[length] != _COLON:
        length += 1
    attribute = _find_term(conditions, text[:length])
    conditions.matches_nothing |= attribute == NO_INDEX and conditions.attributes.totals.has_dropped_names
    return attribute, text[min(length + 1, len(text)) :]


@compile_helper
def has_unknown_name(conditions: Conditions, terms: Bytes) -> bool:
    while len(terms) and _split_term(conditions, terms)[0] != NO_INDEX:
        terms = terms[get_encoded_size(terms) :]
    return len(terms) != 0


@compile_helper
def _open_clause(conditions: Conditions, attribute: int, is_excluded: bool) -> Clause:
    for index in range(conditions.clause_count):
        if conditions.clauses[index].attribute == attribute and conditions.clauses[index].is_excluded == is_excluded:
            return conditions.clauses[index]
    clause = conditions.clauses[conditions.clause_count]
    words = conditions.clause_words[_CLAUSE_WORD_COUNT * conditions.clause_count :]
    clause.attribute, clause.is_excluded, clause.number_count = attribute, is_excluded, 0
    clause.cells = get_column(conditions.attributes, attribute)
    clause.bitmap, clause.numbers = words[:BITMAP_WORD_COUNT], words[BITMAP_WORD_COUNT:_CLAUSE_WORD_COUNT]
    fill_array(as_bytes(clause.bitmap), 0)
    conditions.clause_count += 1
    conditions.named_attributes |= 1 << attribute
    return clause


@compile_helper
def _resolve_filter(conditions: Conditions, terms: Bytes, is_excluded: bool) -> None:
    while len(terms):
        code = _find_term(conditions, _get_first_text(terms))
        if code != NO_INDEX:
            clause, number = _open_clause(conditions, code >> NUMBER_BITS, is_excluded), code % MAX_DISTINCT_VALUES
            clause.numbers[clause.number_count] = number
            clause.number_count += not contains_element(clause.numbers[: clause.number_count], number)
            if number < BITMAP_VALUE_COUNT:
                clause.bitmap[number >> 5] |= 1 << (number & 31)
        else:
            attribute, _ = _split_term(conditions, terms)
            if is_excluded:
                conditions.unknown_excluded_count += 1
            elif attribute == NO_INDEX:
                conditions.matches_nothing = True
            if attribute != NO_INDEX:
                _open_clause(conditions, attribute, is_excluded)
        terms = terms[get_encoded_size(terms) :]


@compile_helper
def _resolve_limits(conditions: Conditions, terms: Bytes) -> None:
    """If an attribute is repeated, its lowest limit applies."""
    while len(terms):
        (attribute, digits), limit = _split_term(conditions, terms), 0
        for index in range(len(digits)):
            limit = min(10 * limit + digits[index] - _DIGIT_ZERO, MAX_COUNT)
        if attribute != NO_INDEX:
            is_repeated = conditions.limited_attributes >> attribute & 1
            conditions.limits[attribute] = min(limit, conditions.limits[attribute]) if is_repeated else limit
            conditions.limited_attributes |= 1 << attribute
            conditions.named_attributes |= 1 << attribute
        terms = terms[get_encoded_size(terms) :]


@compile_inline
def reset_limits(conditions: Conditions) -> None:
    for index in range(conditions.counted_code_count):
        conditions.result_counts[conditions.counted_codes[index]] = 0
    conditions.counted_code_count = 0


@compile_helper
def resolve_conditions(conditions: Conditions, included: Bytes, excluded: Bytes, limits: Bytes) -> None:
    conditions.clause_count = conditions.unknown_excluded_count = 0
    conditions.matches_nothing, conditions.named_attributes, conditions.limited_attributes = False, 0, 0
    reset_limits(conditions)
    _resolve_filter(conditions, included, False)
    _resolve_filter(conditions, excluded, True)
    _resolve_limits(conditions, limits)


@compile_helper
def are_conditions_current(conditions: Conditions, excluded: Bytes) -> bool:
    """Return false if the first item has got one of the `excluded` values since they were resolved."""
    unknown_count = 0
    while len(excluded) and conditions.unknown_excluded_count:
        unknown_count += _find_term(conditions, _get_first_text(excluded)) == NO_INDEX
        excluded = excluded[get_encoded_size(excluded) :]
    return unknown_count == conditions.unknown_excluded_count


@compile_inline
def names_incomplete_attribute(conditions: Conditions) -> bool:
    totals = conditions.attributes.totals
    has_unknown_cells = conditions.named_attributes & totals.incomplete_attributes != 0
    return has_unknown_cells or (conditions.matches_nothing and totals.has_dropped_names)

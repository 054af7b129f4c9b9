"""Counts each scenario's responses and the sources of their items."""

from coengage.jit.intrinsics import compile_inline
from coengage.jit.vectors import ALL_LANES, LANE_COUNT, count_lanes, load_vector
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.requests import SOURCE_BITS

# The columns of a scenario's row. A column for each source bit follows.
RESPONSE_COLUMN, SHORT_RESPONSE_COLUMN, ITEM_COLUMN, FIRST_SOURCE_COLUMN = range(4)
SCENARIO_COLUMN_COUNT = FIRST_SOURCE_COLUMN + len(SOURCE_BITS)


@compile_inline
def count_response(context: Context, request: RequestState) -> None:
    row, hashes, length = 0, context.scenario_hashes, request.result_count
    while row < len(hashes) and hashes[row] != request.options.scenario:
        row += 1
    if row == len(hashes):
        return
    counts = context.scenario_counts[SCENARIO_COLUMN_COUNT * row :]
    counts[RESPONSE_COLUMN] += 1
    counts[SHORT_RESPONSE_COLUMN] += length < request.options.count
    counts[ITEM_COLUMN] += length
    for source in range(SCENARIO_COLUMN_COUNT - FIRST_SOURCE_COLUMN):
        item_count = 0
        for block in range(0, length, LANE_COUNT):
            lanes = load_vector(request.result_values, block) & (1 << source) != 0
            item_count += count_lanes(lanes & ALL_LANES >> max(block + LANE_COUNT - length, 0))
        counts[FIRST_SOURCE_COLUMN + source] += item_count

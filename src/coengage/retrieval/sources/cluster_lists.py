"""U2U2I: the top items of the user's cluster at build time."""

from coengage.index.formats import CODE_COUNT, NO_INDEX
from coengage.index.lists import MAX_LIST_LENGTH, prefetch_entries
from coengage.index.tables import find_part, get_code, get_list
from coengage.jit.arrays import as_uint32, prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, UInt32
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.requests import U2U2I
from coengage.retrieval.scoring.accumulator import (
    stage_list,
)

BIT = U2U2I
# The last code is the user's second interest. A prefix of its list gets a share of the weight.
SECOND_LIST_LENGTH = 64
SECOND_LIST_SHARE = 0.3
MAX_ENTRIES = MAX_LIST_LENGTH + SECOND_LIST_LENGTH


@compile_inline
def get_weight(context: Context) -> float:
    return context.ranking.cluster_weight


@compile_helper
def _get_prefix(context: Context, cluster: int, max_length: int) -> tuple[Array[UInt32], int]:
    table = context.graph.cluster_lists
    if cluster >= table.row_count:
        return as_uint32(context.graph.empty_row), 0
    words, length = get_list(find_part(table, cluster), cluster)
    return words, min(length, max_length)


@compile_inline
def plan_reads(context: Context, request: RequestState) -> None:
    second_cluster = get_code(request.profile.codes, CODE_COUNT - 1)
    for cluster, max_length in ((request.cluster, MAX_LIST_LENGTH), (second_cluster, SECOND_LIST_LENGTH)):
        words, length = _get_prefix(context, cluster, max_length)
        prefetch_element(words, 0)
        prefetch_entries(words, length)


@compile_helper
def stage_entries(context: Context, request: RequestState, share: float) -> None:
    accumulator, coding = context.accumulator, context.graph.cluster_lists.coding
    second_cluster = get_code(request.profile.codes, CODE_COUNT - 1)
    if second_cluster != NO_INDEX:
        words, length = _get_prefix(context, second_cluster, SECOND_LIST_LENGTH)
        stage_list(accumulator, coding, words, length, share * SECOND_LIST_SHARE)
        share *= 1 - SECOND_LIST_SHARE
    words, length = _get_prefix(context, request.cluster, MAX_LIST_LENGTH)
    stage_list(accumulator, coding, words, length, share)

"""U2U2I: the top items of the user's cluster at build time."""

from coengage.index.formats import CODE_COUNT, NO_INDEX
from coengage.index.tables import find_part, get_code, get_row
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.jit.types import Bytes
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.requests import U2U2I
from coengage.retrieval.scoring.accumulator import (
    stage_list,
)

BIT = U2U2I
MAX_LIST_LENGTH = 1024
# The last code is the user's second interest. A prefix of its list gets a share of the weight.
SECOND_LIST_LENGTH = 64
SECOND_LIST_SHARE = 0.3
MAX_ENTRIES = MAX_LIST_LENGTH + SECOND_LIST_LENGTH
_PREFETCHED_LINES = 13, 4  # For typical lengths of the two lists, whose headers are not cached yet.


@compile_inline
def get_weight(context: Context) -> float:
    return context.ranking.cluster_weight


@compile_helper
def _get_list(context: Context, cluster: int) -> Bytes:
    table = context.graph.cluster_lists
    return get_row(find_part(table, cluster), cluster) if cluster < table.row_count else context.graph.empty_row


@compile_inline
def plan_reads(context: Context, request: RequestState) -> None:
    for number, cluster in enumerate((request.cluster, get_code(request.profile.codes, CODE_COUNT - 1))):
        row = _get_list(context, cluster)
        for line in range(_PREFETCHED_LINES[number]):
            prefetch_element(row, CACHE_LINE_SIZE * line)


@compile_helper
def stage_entries(context: Context, request: RequestState, share: float) -> None:
    accumulator, index_bits = context.accumulator, context.graph.cluster_lists.index_bits
    second_cluster = get_code(request.profile.codes, CODE_COUNT - 1)
    if second_cluster != NO_INDEX:
        stage_list(
            accumulator, _get_list(context, second_cluster), index_bits, SECOND_LIST_LENGTH, share * SECOND_LIST_SHARE
        )
        share *= 1 - SECOND_LIST_SHARE
    stage_list(accumulator, _get_list(context, request.cluster), index_bits, MAX_LIST_LENGTH, share)

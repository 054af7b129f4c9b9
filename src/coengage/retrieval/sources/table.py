"""The table of sources. Each is a module with these names:

BIT                                     The bit that requests select it by, and that labels its items.
MAX_ENTRIES                             The most entries that it stages.
get_weight(context)                     Its fusion weight.
plan_reads(context, request)            Prefetches what `stage_entries` reads. It runs one request ahead.
stage_entries(context, request, share)  Appends entries to the accumulator, whose values sum to at most `share`.
"""

import functools
from collections.abc import Callable
from types import ModuleType

from coengage.jit.intrinsics import compile_inline
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.requests import FALLBACK, U2I2I, U2U2I
from coengage.retrieval.scoring.accumulator import label_entries
from coengage.retrieval.scoring.filters import remove_mismatches
from coengage.retrieval.sources import cluster_lists, cluster_queues, item_lists, item_queues, popular, trending

SOURCES = (item_lists, item_queues, cluster_queues, cluster_lists, trending, popular)  # Earlier ones win ties.
MAX_SOURCE_ENTRIES = sum(source.MAX_ENTRIES for source in SOURCES)
_Kernels = tuple[
    Callable[[Context, RequestState], float],
    Callable[[Context, RequestState], None],
    Callable[[Context, RequestState, float], None],
]


@compile_inline
def _get_scenario_factor(request: RequestState, bit: int) -> float:
    if bit == FALLBACK:
        return request.options.fallback_weight
    return request.options.u2i2i_weight if bit == U2I2I else request.options.u2u2i_weight if bit == U2U2I else 1.0


def _append_source(kernels: _Kernels, source: ModuleType) -> _Kernels:
    """numba treats closure variables as constants, so these are direct calls."""
    sum_previous, plan_previous, stage_previous = kernels
    bit, get_weight, plan_reads, stage_entries = source.BIT, source.get_weight, source.plan_reads, source.stage_entries
    number = SOURCES.index(source)

    def sum_weights(context: Context, request: RequestState) -> float:
        return sum_previous(context, request) + get_weight(context) * _get_scenario_factor(request, bit)

    def plan_all(context: Context, request: RequestState) -> None:
        plan_previous(context, request)
        if request.options.sources & bit and get_weight(context) > 0:
            plan_reads(context, request)

    def stage_all(context: Context, request: RequestState, unit: float) -> None:
        stage_previous(context, request, unit)
        entries = context.source_ranges[number]
        entries.start = context.accumulator.end
        entries.share = unit * get_weight(context) * _get_scenario_factor(request, bit)
        if request.options.sources & bit and entries.share > 0:
            stage_entries(context, request, entries.share)
            remove_mismatches(context, request, entries.start)
            label_entries(context.accumulator, entries.start, bit)
        entries.end = context.accumulator.end
        context.accumulator.first_source_end = context.source_ranges[0].end

    return compile_inline(sum_weights), compile_inline(plan_all), compile_inline(stage_all)


_NO_SOURCES: _Kernels = (
    compile_inline(lambda context, request: 0.0),
    compile_inline(lambda context, request: None),
    compile_inline(lambda context, request, unit: None),
)
sum_source_weights, plan_sources, stage_sources = functools.reduce(_append_source, SOURCES, _NO_SOURCES)

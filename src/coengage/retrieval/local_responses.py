"""All steps of a batch in one kernel, for requests of the own shard."""

from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Bytes, Struct
from coengage.retrieval.batch_ranking import rank_requests
from coengage.retrieval.context import Batch, Context
from coengage.retrieval.planning import choose_seeds, open_batch
from coengage.retrieval.response_parts import ResponseWriter
from coengage.retrieval.response_writer import write_responses
from coengage.retrieval.routing import Router, route_requests

NOT_LOCAL = -1


class LocalSteps(Struct):
    """The arguments of the steps."""

    router: Router
    message: Bytes  # The router's message to the own shard.
    context: Context
    batch: Batch
    writer: ResponseWriter


@compile_entry
def respond_locally(steps: LocalSteps, records: Bytes, record_size: int) -> int:
    """Write the responses and return how many are degraded, or return NOT_LOCAL if Python must route or check them."""
    steps.router.has_unknown_name = False
    route_requests(steps.router, records, record_size, 0)
    if steps.router.own_count * record_size < len(records) or steps.router.has_unknown_name:
        return NOT_LOCAL
    open_batch(steps.context, steps.batch, steps.message)
    choose_seeds(steps.context, steps.batch)
    rank_requests(steps.context, steps.batch)
    return write_responses(steps.context, steps.batch, steps.writer)

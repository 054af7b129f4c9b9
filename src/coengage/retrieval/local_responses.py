"""The engine's memory as kernels receive it, and all ranking steps in one kernel."""

from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Bytes, Struct
from coengage.retrieval.batch_ranking import rank_requests
from coengage.retrieval.context import Batch, Context
from coengage.retrieval.planning import choose_seeds, open_batch
from coengage.retrieval.response_parts import ResponseWriter
from coengage.retrieval.routing import Router


class LocalSteps(Struct):
    """The arguments of the steps."""

    router: Router
    message: Bytes  # The router's message to the own shard.
    context: Context
    batch: Batch
    writer: ResponseWriter


@compile_entry
def rank_message(steps: LocalSteps, message: Bytes) -> None:
    """Fill `steps.batch` with the results of a RANK_REQUESTS message, or raise ValueError if that is malformed."""
    open_batch(steps.context, steps.batch, message)
    choose_seeds(steps.context, steps.batch)
    rank_requests(steps.context, steps.batch)

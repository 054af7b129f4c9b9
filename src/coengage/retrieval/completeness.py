"""Whether the live state lacks records that a request needs. Every read of items then sets `pool_degraded`."""

from coengage.core.rows import Rows
from coengage.index.encoded_ids import COPY_SIZE, encode_ids
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Bytes, UInt8
from coengage.live.state import LiveState
from coengage.retrieval.attributes.conditions import (
    Conditions,
    create_conditions,
    names_incomplete_attribute,
    resolve_conditions,
)
from coengage.retrieval.requests import Request


@compile_inline
def lacks_records(live: LiveState, conditions: Conditions) -> bool:
    status = live.status
    lacks_events = status.has_dropped_events or status.has_unknown_types
    is_incomplete = status.has_inexact_removal or status.incomplete_shard_count != 0
    return lacks_events or is_incomplete or names_incomplete_attribute(conditions)


@compile_entry
def lacks_records_for_terms(
    live: LiveState, conditions: Conditions, included: Bytes, excluded: Bytes, limits: Bytes
) -> bool:
    resolve_conditions(conditions, included, excluded, limits)
    return lacks_records(live, conditions)


class CompletenessCheck:
    """Calls `lacks_records` for a read that Python ranks."""

    def __init__(self, live: LiveState) -> None:
        self._live, self._conditions = live, create_conditions(live.attributes)

    def lacks_records(self, request: Request) -> bool:
        lists = request.list_terms()
        included, excluded, limits = (
            Bytes(UInt8, encode_ids(Rows.from_buffers(terms))[:-COPY_SIZE] if terms else b"") for terms in lists
        )
        return lacks_records_for_terms(self._live, self._conditions, included, excluded, limits)

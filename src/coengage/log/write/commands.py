"""Requests to the controller, which are ordered like the log's writes."""

from dataclasses import replace

import numpy as np

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.write_ids import generate_write_id
from coengage.etcd.client import Put
from coengage.log.write.commit_checks import CommitCheck, collect_conditions, collect_operations, refresh_checks
from coengage.log.write.conflict_check import ConflictCheck, KeyedWrite, MarkerStore
from coengage.log.write.origin import SettledWritesError, WriteOrigin
from coengage.log.write.write_ids import WriteIdCheck, get_context_key

_BUILD_KEY, _SWITCH_KEY = 1, 2


async def save_command(
    markers: MarkerStore, request: Put, origin: WriteOrigin, max_age: float, is_build: bool, context: bytes
) -> int:
    """Apply `request` at most once, and return its revision. All commands conflict, except two build requests."""
    now, deadline = await markers.clock.read_agreed_time(), origin.received_at + max_age
    # The etcd client hedges, so each command needs an ID.
    write_id = origin.write_id or generate_write_id(markers.clock.convert_time(deadline).latest_ms)
    conflicting_keys, own_key = ([_SWITCH_KEY], _BUILD_KEY) if is_build else ([_BUILD_KEY, _SWITCH_KEY], _SWITCH_KEY)
    write = KeyedWrite(origin, np.array(conflicting_keys, np.uint64))
    try:
        checks: list[CommitCheck] = [
            WriteIdCheck(markers.etcd, [replace(origin, write_id=write_id)], now),
            ConflictCheck(markers, [write], np.array([own_key], np.uint64)),
        ]
        operations = [request, *collect_operations(checks, None)]
        if context and origin.write_id:
            operations.append(Put(get_context_key(write_id), context))
        while read_clock() < deadline:
            result = await markers.etcd.txn(collect_conditions(checks), operations, idempotent=True)
            if result.succeeded:
                return result.revision
            await refresh_checks(checks)
    except SettledWritesError as error:
        if isinstance(outcome := error.outcomes[0], int):
            return outcome
        raise outcome from None
    raise UnavailableError(f"the command was not saved within {max_age:g} s of its arrival")

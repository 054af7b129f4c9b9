"""A workload that overwrites chosen users' events, on servers whose rings have RING_BYTES."""

import asyncio
import contextlib
import itertools

from tests.faults import dataset
from tests.faults.history import Operation
from tests.faults.recorder import read_time
from tests.faults.scenario import RECOVERY_TIMEOUT
from tests.faults.workload import Workload

RING_BYTES = 1 << 20  # `dataset.generate_wrap_events` exceeds a partition of it.
_READ_RATE = 40
_OBSERVATION_SECONDS = 2


def _summarize_witness(body):
    flags = {name: body[name] for name in ("version", "stale", "pool_degraded")}
    return flags | {"has_item": dataset.WITNESSED_ITEM in body["seeds"]}


class WrapWorkload(Workload):
    """Requests no build during a wrap, so the cluster must recover by itself."""

    async def _change_version(self, index):
        await self._write_until_saved(
            "witness_history", index, "/v1/events?backfill=true", dataset.generate_witness_history(index)
        )
        await self._build_version()
        async with asyncio.timeout(RECOVERY_TIMEOUT):
            await (self._delete_after_wrap if index % 2 else self._overwrite_witnesses)(index)
        await super()._change_version(index)

    async def _wrap_ring(self, user_id):
        """Overwrite the events of the partition that has `user_id`, and return the write's offset."""
        events = dataset.generate_wrap_events(user_id)
        return (await self._write_until_saved("wrap", user_id, "/v1/events", events, timeout=30))["offset"]

    async def _wait_for_events(self, offset):
        """Wait for a version that has read the log up to `offset`, and record that wait."""
        operation = Operation("wrap_recovery", offset, "", read_time())
        try:
            while not operation.result:
                await asyncio.sleep(0.25)
                status = await self._send_request("wrap_status", 0, "/v1/status", summarize=_summarize_offset)
                operation.result = status if status and status["log_offset"] >= offset else None
        finally:
            self._recorder.append_operation(operation)

    async def _overwrite_witnesses(self, index):
        """Deletions wait, because one of a user with lost events would flag all responses."""
        user_ids = dataset.get_witnesses(index)
        users = itertools.cycle(user_ids)

        async def read_witness(_scheduled_time):
            query = {"user_id": (user_id := next(users)), "sources": "u2i2i"}
            key = f"{index}:{user_id}"
            await self._send_request("witness", key, "/v1/explain", params=query, summarize=_summarize_witness)

        async with contextlib.AsyncExitStack() as stack:
            for write in (self._delete_user, self._remove_dated_events):
                await stack.enter_async_context(self._write_locks[write])
            events = dataset.generate_witness_events(index)
            await self._write_until_saved("witness_events", index, "/v1/events", events)
            tasks = await stack.enter_async_context(asyncio.TaskGroup())
            stack.callback(tasks.create_task(self._repeat_request(tasks, read_witness, _READ_RATE)).cancel)
            await asyncio.sleep(_OBSERVATION_SECONDS)
            await self._wait_for_events(await self._wrap_ring(user_ids[0]))
            await asyncio.sleep(_OBSERVATION_SECONDS)

    async def _delete_after_wrap(self, index):
        """Delete users whose new item is trending. That may flag all responses, so it is recorded as a fault."""
        self._dated_indexes.append(index := dataset.FIRST_WRAPPED_INDEX + index)
        key, result = await self._write_dated_events(index)
        if not result:
            return
        fault, user_ids = (
            Operation("fault", "delete_after_wrap server-all", "", read_time()),
            dataset.get_dated_users(index),
        )
        offsets = await asyncio.gather(*map(self._wrap_ring, user_ids))
        await asyncio.sleep(dataset.POOL_MAX_LAG)  # A deletion would otherwise pass these events.
        await self._write_until_saved("delete_dated", key, "/v1/users/delete", {"user_ids": user_ids})
        await self._wait_for_events(max(offsets))  # In a version that has read them, the deletion is exact.
        fault.result = {"during_switch": False, "removed_at": read_time(), "recovered_at": read_time()}
        self._recorder.append_operation(fault)


def _summarize_offset(status):
    return {"log_offset": status["log_offset"]}

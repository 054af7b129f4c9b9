"""A workload that fills the live memory of a cluster with the configuration "small_memory"."""

import asyncio
import itertools

from tests.faults import dataset
from tests.faults.history import Operation
from tests.faults.recorder import read_time
from tests.faults.scenario import RECOVERY_TIMEOUT
from tests.faults.workload import Workload


class FloodWorkload(Workload):
    """Records the flood as a fault, and requests no build during it. So the cluster must recover by itself."""

    async def _change_version(self, index):
        if index == 2:
            await asyncio.wait_for(self._fill_live_memory(), RECOVERY_TIMEOUT)
        await super()._change_version(index)

    async def _read_problems(self, endpoints=()):
        def summarize_status(status):
            return {"problems": " ".join(status["problems"])}

        await asyncio.sleep(0.25)
        while not (
            result := await self._send_request("problems", 0, "/v1/status", endpoints, summarize=summarize_status)
        ):
            await asyncio.sleep(0.25)
        return result["problems"]

    async def _fill_live_memory(self):
        fault, batches = Operation("fault", "fill_live_memory server-all", "", read_time()), itertools.count()
        while "were overwritten" not in await self._read_problems():
            events = dataset.generate_flood_events(batch := next(batches))
            await self._write_until_saved("flood", batch, "/v1/events", events, timeout=30)
        fault.result = {"during_switch": False, "removed_at": read_time()}
        for endpoint in self._endpoints:  # Only the servers of the flooded shards report it.
            while "degraded" in await self._read_problems([endpoint]):
                pass
        fault.result["recovered_at"] = read_time()
        self._recorder.append_operation(fault)

"""Starts a fault every few seconds, without waiting for the end of the earlier faults or for a recovery."""

import asyncio
import contextlib
import itertools

from tests.faults import host_faults, process_faults
from tests.faults.cluster_faults import (
    SERVER_GROUP_FAULTS,
    STORAGE_GROUP_FAULTS,
    restart_from_old_majority,
    start_server_without_controllers,
)
from tests.faults.scenario import inject_step, wait_for_recovery, wait_for_replicated_log, wait_for_switch

_MAX_START_INTERVAL = 8
_LOOKAHEAD = 8  # This many steps may wait for a node that another fault holds.
# The guarantees cover lost data and wrong clocks on a minority of the storage nodes. So only one step at a time may
# give a storage node a fault that is not among these.
_MAJORITY_FAULTS = (
    *(process_faults.kill_node, process_faults.pause_node),
    *(process_faults.kill_one_process, process_faults.pause_one_process),
    *(*host_faults.NETWORK_FAULTS, host_faults.fill_disk, host_faults.suspend_node),
)
_MINORITY_LOCK = "storage minority"


def _list_locks(step):
    """Return the nodes that `step` controls, and _MINORITY_LOCK if it needs that."""
    locks = set()
    for fault, node in step.faults:
        locks.add(node)
        if fault in (*STORAGE_GROUP_FAULTS, *SERVER_GROUP_FAULTS):
            locks.update(node.deployment.get_nodes(node.role))
        if fault is start_server_without_controllers:
            locks.update(node.deployment.get_nodes("server"), node.deployment.get_nodes("controller"))
        if fault is restart_from_old_majority:
            locks.update(node.deployment.nodes)
        if node.role == "storage" and fault not in _MAJORITY_FAULTS:
            locks.add(_MINORITY_LOCK)
    return locks


async def inject_overlapping(deployment, steps, recorder, generator):
    async def run_step(step, locks):
        async with inject_step(step, recorder, generator):
            held_locks.difference_update(locks - {_MINORITY_LOCK})
        if _MINORITY_LOCK in locks:
            await wait_for_replicated_log(deployment)
            held_locks.remove(_MINORITY_LOCK)

    steps, held_locks, pending = iter(steps), set(), []
    async with asyncio.TaskGroup() as tasks:
        while pending := [*pending, *itertools.islice(steps, _LOOKAHEAD - len(pending))]:
            step = next((step for step in pending if held_locks.isdisjoint(_list_locks(step))), None)
            if step is None:
                await asyncio.sleep(0.1)
                continue
            pending.remove(step)
            is_switching = False
            if step.during_switch:
                with contextlib.suppress(TimeoutError):  # The other faults may prevent a switch.
                    await asyncio.wait_for(wait_for_switch(deployment), _MAX_START_INTERVAL)
                    is_switching = True
            else:
                await asyncio.sleep(generator.uniform(0, _MAX_START_INTERVAL))
            held_locks.update(locks := _list_locks(step))
            tasks.create_task(run_step(step._replace(during_switch=is_switching), locks))
    await wait_for_recovery(deployment)

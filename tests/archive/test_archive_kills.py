"""SIGKILL of the archiving process after each of its requests."""

import asyncio
import itertools
import multiprocessing
import os
import signal

import pytest

from coengage.log.metadata.catalog import read_catalog
from tests.support import archived_log
from tests.support.archived_log import maintain_until_killed, open_empty_log


async def test_kill_at_any_step_of_a_move_and_an_erasure_loses_and_leaves_nothing(storage):
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([archived_log.__name__])
    for step_count in itertools.count(1):
        async with open_empty_log(storage.config) as log:
            await log.prepare_move_and_erasure()
            arguments = pytest.MonkeyPatch(), log.config, dict(os.environ), step_count
            (process := context.Process(target=maintain_until_killed, args=arguments, daemon=True)).start()
            await asyncio.to_thread(process.join, 60)
            await log.check_recovery()
            assert len((await read_catalog(log.etcd)).bundles) == 2
        if process.exitcode != -signal.SIGKILL:
            break
    assert process.exitcode == 0 and step_count > 20

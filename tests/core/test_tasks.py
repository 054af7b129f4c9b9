import asyncio
import contextlib

import pytest

from coengage.core.tasks import create_task_group, map_concurrently, run_isolated


async def raise_error(key):
    raise KeyError(key)


async def test_error_of_a_task_has_no_cyclic_context():
    with pytest.raises(KeyError) as raised:
        await map_concurrently(raise_error, [1, 2], 2)
    assert raised.value.__context__ is None


async def test_failed_map_leaves_its_caller_uncancelled():
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(None) as timeout:
            with pytest.raises(KeyError):
                await map_concurrently(raise_error, [1, 2], 2)
            assert asyncio.current_task().cancelling() == 0
            timeout.reschedule(0)
            await asyncio.Future()


async def test_retry_loop_ends_when_its_cancellation_coincides_with_a_failure():
    async def fail_during_cancellation():
        retries.cancel()
        raise KeyError

    async def run_attempt():
        async with create_task_group() as group:
            group.create_task(fail_during_cancellation())

    async def retry_attempts():
        for _ in range(3):
            with contextlib.suppress(KeyError):
                await run_isolated(run_attempt())

    retries = asyncio.create_task(retry_attempts())
    await asyncio.wait([retries])
    assert retries.cancelled()

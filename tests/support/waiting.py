"""Polling for a condition, with a timeout."""

import asyncio
import time

_POLL_INTERVAL = 0.05


def wait_until(predicate, description, timeout=60):
    """Return the first truthy result of `predicate`."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"{timeout=} s exceeded waiting for {description}"
        time.sleep(_POLL_INTERVAL)
    return result


async def wait_until_async(predicate, description, timeout=60):
    """Return the first truthy result of the coroutine function `predicate`."""
    deadline = time.monotonic() + timeout
    while not (result := await predicate()):
        assert time.monotonic() < deadline, f"{timeout=} s exceeded waiting for {description}"
        await asyncio.sleep(_POLL_INTERVAL)
    return result

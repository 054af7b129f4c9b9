"""Where the clients run blocking work, and the caller's own code."""

import asyncio
import contextlib
import contextvars
import functools
import importlib
import os
import queue
import threading
from collections.abc import Callable
from types import ModuleType
from typing import Any, TypeVar

Result = TypeVar("Result")
Job = Callable[[], None]

# The thread that waits for a call of `Client` runs these jobs, until it gets None.
caller_jobs: contextvars.ContextVar[queue.SimpleQueue[Job | None] | None] = contextvars.ContextVar("jobs", default=None)

with contextlib.suppress(RuntimeError):  # pandas imports this module, which fails once the main thread has ended.
    importlib.import_module("concurrent.futures.thread")

# A child that is forked during an import would inherit partial modules, and their locks.
_import_lock = threading.RLock()
os.register_at_fork(
    before=_import_lock.acquire, after_in_parent=_import_lock.release, after_in_child=_import_lock.release
)


def load_arrow_module(name: str) -> ModuleType:
    with _import_lock:
        importlib.import_module("pyarrow").array([0])  # The first conversion imports pandas, if that is installed.
        return importlib.import_module(name)


async def run_in_thread(function: Callable[..., Result], *arguments: Any) -> Result:
    """Unlike `asyncio.to_thread`, this works after the main thread has ended, and waits for no free thread."""
    return await _run_job(lambda job: threading.Thread(target=job, daemon=False).start(), function, arguments)


async def read_input(function: Callable[..., Result], *arguments: Any) -> Result:
    """Call `function`, which advances the caller's iterator. That may block, or use a client."""
    jobs = caller_jobs.get()
    return await (_run_job(jobs.put, function, arguments) if jobs else run_in_thread(function, *arguments))


async def run_callback(callback: Callable[[Any], object] | None, argument: object) -> None:
    if callback and (jobs := caller_jobs.get()):
        await _run_job(jobs.put, callback, (argument,))
    elif callback:
        callback(argument)


async def _run_job(
    submit: Callable[[Job], None], function: Callable[..., Result], arguments: tuple[Any, ...]
) -> Result:
    loop = asyncio.get_running_loop()
    future: asyncio.Future[Result] = loop.create_future()  # A signal could leave a concurrent future locked.

    def set_outcome(setter: Callable[[Any], object], value: object) -> None:
        with contextlib.suppress(RuntimeError):  # The loop may have been closed.
            loop.call_soon_threadsafe(lambda: future.done() or setter(value))

    def complete_future() -> None:
        caller_jobs.set(None)
        if not future.cancelled():
            try:
                set_outcome(future.set_result, function(*arguments))
            except StopIteration as error:  # An asyncio future can't hold it.
                set_outcome(future.set_exception, RuntimeError(f"a callback raised {error!r}"))
            except Exception as error:
                set_outcome(future.set_exception, error)
            except BaseException:  # KeyboardInterrupt or SystemExit would stop the event loop.
                set_outcome(future.cancel, None)
                raise

    submit(functools.partial(contextvars.copy_context().run, complete_future))
    return await future

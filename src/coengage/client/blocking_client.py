"""The blocking client."""

import asyncio
import contextlib
import functools
import os
import queue
import sys
import threading
import weakref
from collections.abc import Callable, Coroutine, Iterable, Mapping, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, cast

from coengage.client.async_client import DEFAULT_TIMEOUT_SECONDS, AsyncClient
from coengage.client.threads import Job, caller_jobs
from coengage.core.errors import CoengageError
from coengage.events.id_text import list_elements

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

_THREAD_NAME = "coengage-client"
_loops: dict[int, asyncio.AbstractEventLoop] = {}  # By process: a forked child doesn't inherit the thread.
_fork_count = 0  # Unlike a process ID, it differs from that of every ancestor.


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


os.register_at_fork(after_in_child=_count_fork)


def _run_loop(loop: asyncio.AbstractEventLoop) -> None:
    with contextlib.closing(loop):
        loop.run_forever()


def get_background_loop() -> asyncio.AbstractEventLoop:
    key = _fork_count << 32 | os.getpid()  # A server written in C may fork without Python's hooks.
    if key not in _loops:
        loop = asyncio.SelectorEventLoop()
        # The start can fail or be interrupted, so no other call gets the loop before it.
        threading.Thread(target=_run_loop, args=[loop], name=_THREAD_NAME, daemon=True).start()
        if _loops.setdefault(key, loop) is not loop:
            loop.call_soon_threadsafe(loop.stop)
    return _loops[key]


def _evaluate_iterables(value: Any, name: str = "") -> Any:
    """Run a generator or a lazy query in the caller's thread, where it may block or use a client."""
    if isinstance(value, str | bytes | list | tuple) or not isinstance(value, Iterable):
        return value
    if isinstance(value, Mapping):
        if name not in ("filter", "exclude_filter"):  # A dict by ID may hold any values.
            return dict(value)
        return {
            key: child if isinstance(child, Mapping) else _evaluate_iterables(child) for key, child in value.items()
        }
    return list_elements(value)


def _run_in_background(create_coroutine: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
    """Wait only on queues: a signal handler's exception can leave a concurrent future locked, which blocks the loop."""
    jobs: queue.SimpleQueue[Job | None] = queue.SimpleQueue()
    cancellations: queue.SimpleQueue[object] = queue.SimpleQueue()
    tasks: list[asyncio.Task[Result]] = []

    async def run_method() -> Result:
        caller_jobs.set(jobs)
        return await create_coroutine()

    def start_method() -> None:
        tasks.append(loop.create_task(run_method()))
        tasks[0].add_done_callback(lambda _: jobs.put(None))

    def cancel_method() -> None:
        for task in tasks:
            task.cancel()
        asyncio.gather(*tasks, return_exceptions=True).add_done_callback(cancellations.put)

    loop = get_background_loop()
    try:
        loop.call_soon_threadsafe(start_method)
        while job := jobs.get():
            job()
            if loop is not get_background_loop():
                raise CoengageError("a callback or an iterator forked, and only the parent process continues the call")
    except BaseException:
        if loop is get_background_loop():  # Otherwise a callback has forked, and this child lacks the loop's thread.
            loop.call_soon_threadsafe(cancel_method)
            cancellations.get()  # The call must record its write IDs before the next one starts.
        raise
    return tasks[0].result()


def make_blocking(
    method: Callable[Concatenate[AsyncClient, Parameters], Coroutine[Any, Any, Result]], *, streams_input: bool = False
) -> Callable[Concatenate["Client", Parameters], Result]:
    @functools.wraps(method)
    def call_method(self: "Client", /, *arguments: Any, **keywords: Any) -> Result:
        if threading.current_thread().name == _THREAD_NAME:
            raise CoengageError("a Client can't be called on its own background thread, as by a finalizer")
        if sys.is_finalizing():  # The background thread no longer runs.
            if method is AsyncClient.close:
                return cast(Result, None)
            raise CoengageError("a Client can't be called during interpreter shutdown; use atexit instead of __del__")
        if not streams_input:
            arguments = tuple(map(_evaluate_iterables, arguments))
            keywords = {name: _evaluate_iterables(value, name) for name, value in keywords.items()}
        return _run_in_background(lambda: method(self._client, *arguments, **keywords))

    return call_method


def close_in_background(client: AsyncClient) -> None:
    # Not `client.close()`: if the interpreter exits before a coroutine starts, it prints a RuntimeWarning.
    get_background_loop().call_soon_threadsafe(client._pool.close)


class Client:
    """AsyncClient with blocking methods. Threads and forked processes can share one instance."""

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        api_key: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        self._client = AsyncClient(endpoints, api_key=api_key, ca_file=ca_file, timeout=timeout)
        # The event loop references idle connections, so garbage collection alone would not close them.
        weakref.finalize(self, close_in_background, self._client).atexit = False

    def __deepcopy__(self, _memo: object) -> Self:
        """Copies share the connections, the highest version and the order of writes."""
        return self

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    close = make_blocking(AsyncClient.close)
    recommend = make_blocking(AsyncClient.recommend)
    recommend_batch = make_blocking(AsyncClient.recommend_batch)
    recommend_table = make_blocking(AsyncClient.recommend_table)
    get_similar_items = make_blocking(AsyncClient.get_similar_items)
    get_similar_users = make_blocking(AsyncClient.get_similar_users)
    explain = make_blocking(AsyncClient.explain)
    send_events = make_blocking(AsyncClient.send_events, streams_input=True)
    upsert_items = make_blocking(AsyncClient.upsert_items, streams_input=True)
    get_item = make_blocking(AsyncClient.get_item)
    list_hidden_items = make_blocking(AsyncClient.list_hidden_items)
    hide_items = make_blocking(AsyncClient.hide_items)
    unhide_items = make_blocking(AsyncClient.unhide_items)
    delete_users = make_blocking(AsyncClient.delete_users)
    get_status = make_blocking(AsyncClient.get_status)
    get_event_types = make_blocking(AsyncClient.get_event_types)
    build = make_blocking(AsyncClient.build)
    rollback = make_blocking(AsyncClient.rollback)
    publish_held_graph = make_blocking(AsyncClient.publish_held_graph)
    discard_held_graph = make_blocking(AsyncClient.discard_held_graph)
    retract_events = make_blocking(AsyncClient.retract_events)
    list_retractions = make_blocking(AsyncClient.list_retractions)
    send_request = make_blocking(AsyncClient.send_request)

"""The blocking client."""

import asyncio
import functools
import os
import threading
import weakref
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from coengage.client.async_client import DEFAULT_TIMEOUT_SECONDS, AsyncClient

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

_loops: dict[int, asyncio.AbstractEventLoop] = {}  # By process ID: a forked child doesn't inherit the thread.


def get_background_loop() -> asyncio.AbstractEventLoop:
    process_id = os.getpid()
    if process_id not in _loops:
        loop = asyncio.SelectorEventLoop()
        if _loops.setdefault(process_id, loop) is loop:
            threading.Thread(target=loop.run_forever, name="coengage-client", daemon=True).start()
        else:
            loop.close()
    return _loops[process_id]


def make_blocking(
    method: Callable[Concatenate[AsyncClient, Parameters], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate["Client", Parameters], Result]:
    @functools.wraps(method)
    def call_method(self: "Client", /, *arguments: Parameters.args, **keywords: Parameters.kwargs) -> Result:
        future = asyncio.run_coroutine_threadsafe(method(self._client, *arguments, **keywords), get_background_loop())
        try:
            return future.result()
        finally:
            future.cancel()  # Stops the call after a KeyboardInterrupt.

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
    send_events = make_blocking(AsyncClient.send_events)
    upsert_items = make_blocking(AsyncClient.upsert_items)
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

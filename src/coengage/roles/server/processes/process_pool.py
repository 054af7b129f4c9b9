"""Starts the request processes, restarts those that die, and keeps their versions and routes current."""

import asyncio
import functools
from collections.abc import Awaitable, Callable

from coengage.config import Config
from coengage.core.identity import process_membership
from coengage.core.tasks import wait_for_event
from coengage.roles.server.http.tls import PublicCertificate
from coengage.roles.server.processes.control_channel import ControlChannel, Handlers
from coengage.roles.server.processes.kernel_compiler import fill_kernel_cache
from coengage.roles.server.processes.request_process import ProcessSettings
from coengage.roles.server.processes.supervisor import PING_TIMEOUT, ProcessSupervisor
from coengage.roles.server.runtime.metrics import update_scenario_names
from coengage.roles.server.versions.loaded_version import VersionLocation
from coengage.roles.server.versions.routes import ShardRoute

_INGEST_START_TIMEOUT = 30.0  # With a cold kernel cache, the first writes would time out while it starts.


class ProcessPool:
    def __init__(self, settings: ProcessSettings) -> None:
        self._settings = settings
        listeners = settings.http_listener, settings.shard_listener, settings.failover_listener
        descriptors = [descriptor for listener in listeners for descriptor in listener.list_descriptors()]
        self._supervisors = [
            ProcessSupervisor("request", [*descriptors, settings.ingest_connector], listeners, process_index)
            for process_index in range(settings.process_count)
        ]
        self._versions: dict[int, VersionLocation] = {}
        self._routes: dict[int, list[ShardRoute]] = {}
        self._compilation_ended = asyncio.Event()

    def get_fault(self) -> str | None:
        """Report the processes that are paused, blocked or fail to start."""
        late_count = sum(supervisor.is_late() for supervisor in self._supervisors)
        return f"{late_count} of {len(self._supervisors)} request processes do not answer" if late_count else None

    async def run(self, create_handlers: Callable[[], Handlers], has_ingest_started: asyncio.Event) -> None:
        """Run until cancelled. Each new process calls its own `create_handlers()` by name."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(fill_kernel_cache()).add_done_callback(lambda _: self._compilation_ended.set())
            for process_index, supervisor in enumerate(self._supervisors):
                initialize = functools.partial(self._initialize_process, process_index, has_ingest_started)
                tasks.create_task(supervisor.run(create_handlers, initialize))
            await process_membership.wait_until_joined()
            await self._broadcast("set_identity", process_membership.identity)

    async def wait_for_kernels(self) -> None:
        """Call this before any process opens a version."""
        await self._compilation_ended.wait()

    async def load_version(self, files: VersionLocation) -> None:
        """Return when every process that accepts connections has loaded the version."""
        self._versions[files.version] = files
        await self._broadcast("load_version", files)

    async def warm_version(self, version: int) -> None:
        await self._broadcast("warm_version", version)

    async def unload_version(self, version: int) -> None:
        self._versions.pop(version, None)
        await self._broadcast("unload_version", version)

    def set_routes(self, routes: dict[int, list[ShardRoute]]) -> None:
        self._routes = routes
        self._broadcast("set_routes", routes)

    async def set_config(self, config: Config, certificate: PublicCertificate | None) -> None:
        """A process that doesn't confirm the change in time is replaced, because it may accept a revoked key."""
        scenario_names = update_scenario_names(self._settings.scenario_names, config.scenarios)
        self._settings = self._settings._replace(config=config, certificate=certificate, scenario_names=scenario_names)

        async def update_process(channel: ControlChannel) -> None:
            try:
                await asyncio.wait_for(channel.call("reload_settings", self._settings), PING_TIMEOUT)
            except (TimeoutError, RuntimeError):
                channel.transport.abort()

        await asyncio.gather(*map(update_process, self._list_channels()))

    def get_scenario_names(self) -> tuple[str, ...]:
        return self._settings.scenario_names

    async def drain(self) -> None:
        await self._broadcast("drain")

    def _broadcast(self, name: str, *arguments: object) -> Awaitable[object]:
        return asyncio.gather(*(channel.call(name, *arguments) for channel in self._list_channels()))

    def _list_channels(self) -> list[ControlChannel]:
        return [supervisor.channel for supervisor in self._supervisors if supervisor.channel]

    def _initialize_process(
        self, process_index: int, has_ingest_started: asyncio.Event, channel: ControlChannel
    ) -> asyncio.Future[list[object]]:
        async def start_serving() -> None:
            await wait_for_event(has_ingest_started, _INGEST_START_TIMEOUT)
            await channel.call("start_serving")

        # These calls are sent without yielding, so that no broadcast is missed or precedes them.
        return asyncio.gather(
            channel.call("configure", self._settings, process_index),
            channel.call("set_identity", process_membership.identity),
            channel.call("set_routes", self._routes),
            *(channel.call("load_version", files) for files in self._versions.values()),
            start_serving(),
        )

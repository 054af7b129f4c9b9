"""Loads the versions that are assigned to a server, retries failed loads, and unloads replaced versions."""

import asyncio
import gc
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

import structlog
from msgspec.structs import replace

from coengage.core.clock import read_clock
from coengage.core.manifest import Manifest
from coengage.core.resources import MemoryShortageError
from coengage.core.tasks import run_isolated
from coengage.etcd.client import EtcdClient
from coengage.publication import switch
from coengage.publication.records import GraphSummary, ShardLoadState, Snapshot
from coengage.publication.store import read_manifest
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.routes import ShardRoute, update_routes
from coengage.roles.server.versions.shard_loader import LoadedShard, MalformedGraphError, ShardLoader

UNLOAD_DELAY = 5.0  # For the requests in flight on any server.
_COLLECTION_DELAYS = 0.1, 1.0  # The second is for a thread that outlasts a cancelled attempt.
_RELEASE_SECONDS = _COLLECTION_DELAYS[-1] + 0.5
MIN_RETRY_DELAY = 0.25
MAX_RETRY_DELAY = 4.0
SLOW_CURRENT_LOAD_SECONDS, SLOW_PENDING_LOAD_SECONDS = 300.0, 900.0
_CURRENT_LOAD_TIMEOUT = 30.0  # The current version may need a lost shard, which only the pending one replaces.

logger = structlog.get_logger(__name__)


class VersionHost(Protocol):
    """The part of a server that answers from versions."""

    async def load(self, version: int, manifest: Manifest, shard: int, image_path: Path) -> None:
        """Map the shard's image, without needing a peer. Peers may then read graph rows."""

    async def replay(self, version: int) -> None:
        """Bring the live state up to date, and return when requests can be answered."""

    async def unload(self, version: int) -> None:
        """Release `version`, which may be partly loaded. Its live state remains for a later load of the same image."""

    async def release_live_state(self, image_path: Path) -> None:
        """Release the live state of an image that no version uses, if it has one."""

    def record_refusal(self, version: int, build_id: str) -> None:
        """Record that `version` did not fit in memory."""

    def estimate_unload_cost(self, current_version: int, manifest: Manifest, shard: int) -> int | None:
        """Return `ShardLoadState.unload_cost` for a refused `shard` of `manifest`."""

    def set_routes(self, routes: dict[int, list[ShardRoute]]) -> None:
        """Replace the routes of all versions."""


@dataclass
class _HeldVersion:
    version: int
    graph: GraphSummary
    load_state: ShardLoadState
    routes: list[ShardRoute]
    retraction_bound: int
    unload_time: float | None = None
    load_start_time: float = field(default_factory=read_clock)
    has_attempt: bool = False
    manifest: Manifest | None = None
    lacks_memory: bool = False  # From a refusal or a displacement until the version is ready.
    is_displaced: bool = False  # It was unloaded while it was current. See `PublicationState.unloading_servers`.
    interruption: asyncio.Timeout | None = None  # Set while an attempt is neither ready nor being released.
    task: asyncio.Task[None] = field(init=False)

    def disable_interruption(self) -> None:
        if self.interruption and not self.interruption.expired():
            self.interruption.reschedule(None)
        self.interruption = None


class HeldVersions:
    def __init__(
        self,
        name: str,
        etcd: EtcdClient,
        host: VersionHost,
        loader: ShardLoader,
        allocator: SharedFileAllocator,
        tasks: asyncio.TaskGroup,
        on_load_state_change: Callable[[], None],
    ) -> None:
        self._name, self._etcd, self._host = name, etcd, host
        self._loader, self._allocator, self._tasks = loader, allocator, tasks
        self._on_load_state_change = on_load_state_change
        self._snapshot = Snapshot()
        self._held: dict[int, _HeldVersion] = {}
        self._routes: dict[int, list[ShardRoute]] = {}
        self._release_deadline = 0.0  # Until this `read_clock` time, a refused attempt may still hold memory.

    def get_load_states(self) -> dict[int, ShardLoadState]:
        return {
            version: ShardLoadState(held.load_state.shard) if held.is_displaced else held.load_state
            for version, held in self._held.items()
        }

    def lacks_memory(self) -> bool:
        """Return whether the current version is not ready for lack of memory."""
        return bool((current := self._get_current_version()) and current.lacks_memory)

    def is_current_version_displaced(self) -> bool:
        return bool((current := self._get_current_version()) and current.is_displaced)

    def _get_current_version(self) -> _HeldVersion | None:
        current = self._snapshot.publication.current
        return self._held.get(current.version) if current else None

    def get_graphs(self) -> dict[int, GraphSummary]:
        return {version: held.graph for version, held in self._held.items()}

    def describe_slow_load(self) -> str | None:
        """Report a load that has neither ended nor failed in time."""
        current = self._snapshot.publication.current
        for held in self._held.values():
            is_current, state = current and current.version == held.version, held.load_state
            timeout = SLOW_CURRENT_LOAD_SECONDS if is_current else SLOW_PENDING_LOAD_SECONDS
            is_loading = state.phase != "ready" and not state.error and not held.is_displaced
            if is_loading and read_clock() - held.load_start_time > timeout:
                return f"has not loaded version {held.version} within {timeout:g} s"
        return None

    def interrupt_loads(self) -> bool:
        """Fail the attempts to load a version beside the ready current one. Return whether memory may become free."""
        served = self._get_current_version()
        if served is None or served.load_state.phase != "ready":
            return False
        attempts = [held for held in self._held.values() if held.has_attempt and held.load_state.phase != "ready"]
        for held in attempts:
            if held.interruption and held.interruption.when() is None:
                held.interruption.reschedule(0)
        return bool(attempts) or read_clock() < self._release_deadline

    def apply_snapshot(self, snapshot: Snapshot) -> None:
        self._snapshot = snapshot
        self._start_assigned_versions()
        if current := self._get_current_version():
            if self._name in snapshot.publication.unloading_servers and self._has_serving_replica(current):
                self._displace_version(current)
            elif current.is_displaced and current.load_state.phase == "ready" and not current.task.cancelling():
                current.is_displaced, current.lacks_memory, current.unload_time = False, False, None
        self._update_routes()

    def _has_serving_replica(self, current: _HeldVersion) -> bool:
        """Return whether a server that neither leaves nor unloads has this server's shard of `current` ready."""
        return any(
            (state := report.load_states.get(current.version))
            and (state.shard, state.phase) == (current.load_state.shard, "ready")
            for name, report in self._snapshot.get_servers().items()
            if not report.leaving and name not in self._snapshot.publication.unloading_servers
        )

    def _displace_version(self, current: _HeldVersion) -> None:
        current.is_displaced = current.lacks_memory = True
        for held in self._held.values():
            if held.load_state.unload_cost is not None:  # Otherwise, REJECTION_TIMEOUT would limit the next attempt.
                held.load_state = replace(held.load_state, error=None, unload_cost=None)

    def _start_assigned_versions(self) -> None:
        publication = self._snapshot.publication
        for record in (publication.current, publication.pending):
            if record and record.version not in self._held and self._name in record.assignments:
                load_state = ShardLoadState(record.assignments[self._name])
                routes = [ShardRoute()] * record.graph.shard_count
                held = _HeldVersion(record.version, record.graph, load_state, routes, record.get_retraction_bound())
                self._held[record.version] = held
                held.task = self._tasks.create_task(self._hold_version(held))

    def stop_unused_versions(self) -> None:
        publication = self._snapshot.publication
        used_versions = {record.version for record in (publication.current, publication.pending) if record}
        for version, held in list(self._held.items()):
            if version in used_versions and not held.is_displaced:
                continue
            if held.unload_time is None:
                held.unload_time = read_clock() + (UNLOAD_DELAY if held.load_state.phase == "ready" else 0)
            if not held.task.done():
                if read_clock() >= held.unload_time and not held.task.cancelling():
                    held.task.cancel()
            elif version not in used_versions:
                del self._held[version]
            elif self._name not in publication.unloading_servers:  # The pending version was dropped.
                del self._held[version]
                self.apply_snapshot(self._snapshot)
                self._held[version].lacks_memory = True

    def _update_routes(self) -> None:
        reports = self._snapshot.get_servers().values()
        for held in self._held.values():
            held.routes = update_routes(held.routes, held.version, reports)
        routes = {version: held.routes for version, held in self._held.items()}
        if routes != self._routes:
            self._routes = routes
            self._host.set_routes(routes)

    def _set_load_state(self, held: _HeldVersion, load_state: ShardLoadState) -> None:
        if held.load_state.phase == "ready":
            held.load_start_time = read_clock()
        held.load_state = load_state
        self._on_load_state_change()

    async def _hold_version(self, held: _HeldVersion) -> None:
        """Keep `held` loaded until cancelled."""
        retry_delay, was_refused, first_failure_time = MIN_RETRY_DELAY, False, 0.0
        while not held.load_state.malformed:
            try:
                await run_isolated(self._run_attempt(held))
            except Exception as error:
                cause = f"{type(error).__name__}: {error}"
                logger.warning(
                    "cannot load version", version=held.version, cause=cause, exc_info=not held.load_state.error
                )
                unload_cost = None
                if was_refused := isinstance(error, MemoryShortageError):
                    unload_cost, held.lacks_memory = self._estimate_unload_cost(held), True
                    self._host.record_refusal(held.version, held.graph.build_id)
                    self._release_deadline = read_clock() + _RELEASE_SECONDS
                is_malformed = isinstance(error, MalformedGraphError)
                if not held.load_state.error:
                    first_failure_time = read_clock()
                is_transient = read_clock() - first_failure_time < switch.REJECTION_TIMEOUT
                shard = held.load_state.shard
                self._set_load_state(
                    held, ShardLoadState(shard, "loading", cause[:1000], is_malformed, unload_cost, is_transient)
                )
            finally:
                # The attempt's traceback is in a reference cycle, and keeps its image and live state mapped.
                for delay in _COLLECTION_DELAYS if was_refused else ():
                    asyncio.get_running_loop().call_later(delay, gc.collect)
                # The next load began before this version was unloaded, or the next attempt needs the memory.
                if len(self._held) > 2 or held.load_state.error:
                    await self._allocator.finish_releases()
            await asyncio.sleep(retry_delay)
            retry_delay = min(2 * retry_delay, MAX_RETRY_DELAY)

    def _estimate_unload_cost(self, refused: _HeldVersion) -> int | None:
        """Return None after a first refusal, and while a third version holds memory."""
        current = self._get_current_version()
        if current is None or current.load_state.phase != "ready":
            return None
        if (current.graph, current.retraction_bound) == (refused.graph, refused.retraction_bound):
            return None  # Only a retraction's replay is worth a replica.
        if not refused.lacks_memory or refused.manifest is None or len(self._held) > 2:
            return None
        return self._host.estimate_unload_cost(current.version, refused.manifest, refused.load_state.shard)

    async def _run_attempt(self, held: _HeldVersion) -> None:
        try:
            async with asyncio.timeout(None) as interruption:
                held.has_attempt, held.interruption = True, interruption
                await self._load_version(held)
        except TimeoutError:
            if interruption.expired():
                raise MemoryShortageError("the served version needs the memory for its live state") from None
            raise
        finally:
            held.has_attempt, held.interruption = False, None

    def _is_loading_current_version(self, next_version: int) -> bool:
        held = self._get_current_version()
        if held is None or held.version >= next_version or held.is_displaced or held.load_state.phase == "ready":
            return False
        return held.lacks_memory or not held.load_state.error

    async def _wait_for_unloads(self, held: _HeldVersion) -> None:
        """Wait for the versions whose memory `held` needs, and for one that is about to become its standby."""
        for other in list(self._held.values()):
            if other is not held and (held.lacks_memory or other.graph == held.graph):
                while other.unload_time is not None and not other.task.done():  # `apply_snapshot` can reset it.
                    await asyncio.wait([other.task], timeout=MIN_RETRY_DELAY)
        if held.lacks_memory:
            await self._allocator.finish_releases()

    async def _load_version(self, held: _HeldVersion) -> None:
        deadline = read_clock() + _CURRENT_LOAD_TIMEOUT
        while self._is_loading_current_version(held.version) and read_clock() < deadline:
            await asyncio.sleep(0.05)
        await self._wait_for_unloads(held)
        held.manifest = manifest = await read_manifest(self._etcd, held.graph.build_id, with_export_files=False)
        shard = held.load_state.shard
        loaded = await self._loader.load_shard(
            manifest, shard, self._find_peers(held.graph, shard), held.retraction_bound
        )
        async with loaded.resources:
            await self._serve_version(held, loaded)

    def _is_awaiting_shards(self, held: _HeldVersion) -> bool:
        """Return whether `held` is pending, and has a shard that no server has mapped. A replay would skip it."""
        pending = self._snapshot.publication.pending
        peer_routes = (route for shard, route in enumerate(held.routes) if shard != held.load_state.shard)
        return bool(pending and pending.version == held.version) and not all(route.mapped for route in peer_routes)

    async def _serve_version(self, held: _HeldVersion, loaded: LoadedShard) -> None:
        try:
            await self._host.load(held.version, loaded.manifest, loaded.shard, loaded.image_path)
            self._set_load_state(held, replace(held.load_state, phase="mapped"))
            while self._is_awaiting_shards(held):
                # The wait must count neither toward an earlier attempt's error, nor as a slow load.
                if held.load_state.error:
                    self._set_load_state(held, ShardLoadState(loaded.shard, "mapped"))
                held.load_start_time = read_clock()
                await asyncio.sleep(0.02)
            await self._host.replay(held.version)
            held.disable_interruption()
            held.lacks_memory = held.is_displaced
            self._set_load_state(held, ShardLoadState(loaded.shard, "ready"))
            logger.info("version is ready", version=held.version, shard=loaded.shard)
            await asyncio.shield(loaded.restoration)
        finally:
            held.disable_interruption()
            was_ready = held.load_state.phase == "ready"
            self._set_load_state(held, replace(held.load_state, phase="loading"))
            await self._host.unload(held.version)
            if was_ready and self._should_keep_standby(held.graph):
                await self._loader.keep_standby(loaded)

    def _should_keep_standby(self, graph: GraphSummary) -> bool:
        """Return whether `graph` is the target of a rollback, and no pending version needs its memory."""
        previous, pending = self._snapshot.publication.previous, self._snapshot.publication.pending
        return previous is not None and previous.graph == graph and (pending is None or pending.graph == graph)

    def _find_peers(self, graph: GraphSummary, shard: int) -> list[str]:
        """Return the addresses of the other servers that may have the files of `shard`."""
        records = [record for record in self._snapshot.publication.get_records() if record.graph == graph]
        return [
            report.address
            for name, report in self._snapshot.get_servers().items()
            if name != self._name and any(record.assignments.get(name) == shard for record in records)
        ]

"""Loads the versions that are assigned to a server, retries failed loads, and unloads replaced versions."""

import asyncio
import traceback
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

import structlog
from msgspec.structs import replace

from coengage.core.clock import read_clock
from coengage.core.manifest import Manifest
from coengage.core.memory_division import MemoryDivision
from coengage.core.tasks import run_isolated
from coengage.etcd.client import EtcdClient
from coengage.live.version_size import estimate_version_bytes
from coengage.publication import switch
from coengage.publication.records import GraphSummary, ShardLoadState, Snapshot
from coengage.publication.store import read_manifest
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.routes import ShardRoute, update_routes
from coengage.roles.server.versions.shard_loader import LoadedShard, MalformedGraphError, ShardLoader

UNLOAD_DELAY = 5.0  # For the requests in flight on any server.
_WAIT_INTERVAL = 0.05
MIN_RETRY_DELAY = 0.25
MAX_RETRY_DELAY = 4.0
SLOW_CURRENT_LOAD_SECONDS, SLOW_PENDING_LOAD_SECONDS = 300.0, 900.0
_CURRENT_LOAD_TIMEOUT = 30.0  # The current version may need a lost shard, which only the pending one replaces.

logger = structlog.get_logger(__name__)


class VersionHost(Protocol):
    """The part of a server that answers from versions."""

    async def load(self, version: int, manifest: Manifest, shard: int, image_path: Path) -> None:
        """Map the shard's image, without needing a peer. Peers may then subscribe to its tables."""

    async def replay(self, version: int) -> None:
        """Apply the log to the live state, without needing a peer, and keep following it."""

    async def wait_until_current(self, version: int) -> None:
        """Return when the live state has the newest events, and the tables of all shards that have a route."""

    async def hand_over_subscribers(self, version: int) -> None:
        """Return once no peer needs the tables of `version` from this server, which has left the routes."""

    async def unload(self, version: int) -> None:
        """Release `version`, which may be partly loaded. Its live state remains for a later load of the same image."""

    async def release_live_state(self, image_path: Path) -> None:
        """Release the live state of an image that no version uses, if it has one."""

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
    half_count: int = 0  # Of the server's memory. An attempt has them from before its image until after its release.
    # It is unloaded although it is used: the server is one of `unloading_servers`, or has got another shard.
    is_displaced: bool = False
    task: asyncio.Task[None] = field(init=False)


class HeldVersions:
    def __init__(
        self,
        name: str,
        etcd: EtcdClient,
        host: VersionHost,
        loader: ShardLoader,
        allocator: SharedFileAllocator,
        memory: MemoryDivision,
        tasks: asyncio.TaskGroup,
        on_load_state_change: Callable[[], None],
    ) -> None:
        self._name, self._etcd, self._host = name, etcd, host
        self._loader, self._allocator, self._memory, self._tasks = loader, allocator, memory, tasks
        self._on_load_state_change = on_load_state_change
        self._snapshot = Snapshot()
        self._held: dict[int, _HeldVersion] = {}
        self._routes: dict[int, list[ShardRoute]] = {}

    def get_load_states(self) -> dict[int, ShardLoadState]:
        return {
            version: ShardLoadState(held.load_state.shard) if held.is_displaced else held.load_state
            for version, held in self._held.items()
        }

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

    def apply_snapshot(self, snapshot: Snapshot) -> None:
        self._snapshot = snapshot
        self._start_assigned_versions()
        for record in (snapshot.publication.current, snapshot.publication.pending):
            if record and (held := self._held.get(record.version)):
                if self._must_unload(held) or held.load_state.shard != record.assignments[self._name]:
                    held.is_displaced = True
                elif held.is_displaced and held.load_state.phase == "ready" and not held.task.cancelling():
                    held.is_displaced, held.unload_time = False, None
        self._update_routes()

    def _must_unload(self, held: _HeldVersion) -> bool:
        return held is self._get_current_version() and self._name in self._snapshot.publication.unloading_servers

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
            elif not self._must_unload(held):  # The pending version was dropped, or the shard has changed.
                del self._held[version]
                self.apply_snapshot(self._snapshot)

    def _update_routes(self) -> None:
        reports = self._snapshot.get_servers().values()
        for held in self._held.values():
            held.routes = update_routes(held.routes, held.version, reports, self._name)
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
        retry_delay, first_failure_time = MIN_RETRY_DELAY, 0.0
        while not held.load_state.malformed:
            try:
                await run_isolated(self._load_version(held))
            except Exception as error:
                cause = f"{type(error).__name__}: {error}"
                logger.warning(
                    "cannot load version", version=held.version, cause=cause, exc_info=not held.load_state.error
                )
                is_malformed = isinstance(error, MalformedGraphError)
                if not held.load_state.error:
                    first_failure_time = read_clock()
                is_transient = read_clock() - first_failure_time < switch.REJECTION_TIMEOUT
                shard = held.load_state.shard
                self._set_load_state(held, ShardLoadState(shard, "loading", cause[:1000], is_malformed, is_transient))
            finally:
                held.half_count = 0
                # The next load began before this version was unloaded, or the next attempt needs the memory.
                if len(self._held) > 2 or held.load_state.error:
                    await self._allocator.finish_releases()
            await asyncio.sleep(retry_delay)
            retry_delay = min(2 * retry_delay, MAX_RETRY_DELAY)

    def _is_loading_current_version(self, next_version: int) -> bool:
        held = self._get_current_version()
        if held is None or held.version >= next_version or held.is_displaced or held.load_state.phase == "ready":
            return False
        return not held.load_state.error

    async def _wait_for_standby(self, held: _HeldVersion) -> None:
        """Wait for a version of the same graph that is about to become the standby."""
        for other in list(self._held.values()):
            if other is not held and other.graph == held.graph:
                while other.unload_time is not None and not other.task.done():  # `apply_snapshot` can reset it.
                    await asyncio.wait([other.task], timeout=MIN_RETRY_DELAY)

    def _count_free_halves(self) -> int:
        """The standby doesn't count, because every load releases it first."""
        return 2 - sum(held.half_count for held in self._held.values())

    async def _wait_for_halves(self, held: _HeldVersion, half_count: int) -> None:
        """Report whether `held` needs the current version's memory, which only the controller can take from it."""
        while half_count > self._count_free_halves():
            current = self._get_current_version()
            needs_unload = current is not None and current.half_count + half_count > 2
            if (load_state := ShardLoadState(held.load_state.shard, needs_unload=needs_unload)) != held.load_state:
                self._set_load_state(held, load_state)
            held.load_start_time = read_clock()
            await asyncio.sleep(_WAIT_INTERVAL)
        if held.load_state.needs_unload:
            self._set_load_state(held, ShardLoadState(held.load_state.shard))

    async def _load_version(self, held: _HeldVersion) -> None:
        deadline = read_clock() + _CURRENT_LOAD_TIMEOUT
        while self._is_loading_current_version(held.version) and read_clock() < deadline:
            await asyncio.sleep(_WAIT_INTERVAL)
        manifest = await read_manifest(self._etcd, held.graph.build_id, with_export_files=False)
        shard = held.load_state.shard
        half_count = self._memory.count_halves(version_bytes := estimate_version_bytes(manifest, shard))
        await self._wait_for_standby(held)
        if half_count > self._count_free_halves():  # The download must not prolong the time without a version.
            await self._loader.fetch_files(manifest, shard, self._find_peers(held.graph, shard))
            await self._wait_for_halves(held, half_count)
        held.half_count = half_count
        loaded = await self._loader.load_shard(
            manifest,
            shard,
            self._find_peers(held.graph, shard),
            held.retraction_bound,
            self._memory.graph_bytes - version_bytes,
        )
        async with loaded.resources:
            await self._serve_version(held, loaded)

    def _is_awaiting_shards(self, held: _HeldVersion) -> bool:
        """Return whether `held` is pending, and has a shard whose tables no server can send yet."""
        pending = self._snapshot.publication.pending
        peer_routes = (route for shard, route in enumerate(held.routes) if shard != held.load_state.shard)
        return bool(pending and pending.version == held.version) and not all(route.mapped for route in peer_routes)

    async def _serve_version(self, held: _HeldVersion, loaded: LoadedShard) -> None:
        try:
            await self._host.load(held.version, loaded.manifest, loaded.shard, loaded.image_path)
            self._set_load_state(held, replace(held.load_state, phase="mapped"))
            await self._host.replay(held.version)
            while self._is_awaiting_shards(held):
                # The wait must count neither toward an earlier attempt's error, nor as a slow load.
                if held.load_state.error:
                    self._set_load_state(held, ShardLoadState(loaded.shard, "mapped"))
                held.load_start_time = read_clock()
                await asyncio.sleep(0.02)
            await self._host.wait_until_current(held.version)
            self._set_load_state(held, ShardLoadState(loaded.shard, "ready"))
            logger.info("version is ready", version=held.version, shard=loaded.shard)
            await asyncio.shield(loaded.restoration)
        except BaseException as error:
            traceback.clear_frames(error.__traceback__)  # The host's local variables would keep the version mapped.
            raise
        finally:
            was_ready = held.load_state.phase == "ready"
            self._set_load_state(held, replace(held.load_state, phase="loading"))
            try:
                if held.is_displaced:
                    await self._host.hand_over_subscribers(held.version)
            finally:
                await self._host.unload(held.version)
            if was_ready and self._should_keep_standby(held):
                await self._loader.keep_standby(loaded)

    def _should_keep_standby(self, held: _HeldVersion) -> bool:
        """Return whether `held` has the graph of a rollback, and no other version needs its memory."""
        previous, pending = self._snapshot.publication.previous, self._snapshot.publication.pending
        current = self._get_current_version()
        is_target = previous is not None and previous.graph == held.graph and (pending or previous).graph == held.graph
        return is_target and current is not None and held.half_count == current.half_count == 1

    def _find_peers(self, graph: GraphSummary, shard: int) -> list[str]:
        """Return the addresses of the other servers that may have files of `graph`, first those of `shard`."""
        records = [record for record in self._snapshot.publication.get_records() if record.graph == graph]
        peers = [
            (all(record.assignments.get(name) != shard for record in records), report.address)
            for name, report in self._snapshot.get_servers().items()
            if name != self._name and any(name in record.assignments for record in records)
        ]
        return [address for _, address in sorted(peers, key=lambda peer: peer[0])]

"""One process's view of a graph version that its server has loaded."""

import asyncio
import functools
import gc
import math
import weakref
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from coengage.config.serving import ServingConfig
from coengage.core.clock import read_clock
from coengage.core.manifest import Manifest
from coengage.core.memory_division import LiveLimits
from coengage.core.rows import Buffer
from coengage.live.feedback.state import NO_FEEDBACK, FeedbackOptions
from coengage.retrieval.completeness import CompletenessCheck
from coengage.retrieval.engine import Engine
from coengage.retrieval.replies import answer_message
from coengage.retrieval.shard import Shard
from coengage.retrieval.warmup import compile_kernels
from coengage.roles.server.runtime.shared_memory import map_shared_file

Key = TypeVar("Key")

FRESHNESS_BYTES = 32
# A request, a thread or a cancelled task may still use a released version. The sum is longer than any request.
_COLLECTION_DELAYS = 0, 0.1, 0.3, 1, 3, 6


class VersionLocation(NamedTuple):
    """What a process needs to open a version."""

    version: int
    manifest: Manifest
    shard: int
    files_path: Path
    live_path: Path
    # Two float64 times of `read_clock`, or 0: the start of the last applied log read, and of the last one that the
    # changes of all shards have reached. The seconds by which a follower's log trailed at each of them follow.
    freshness_path: Path
    live_limits: LiveLimits = LiveLimits()
    feedback: FeedbackOptions = NO_FEEDBACK


class LoadedVersion:
    def __init__(self, files: VersionLocation, config: ServingConfig) -> None:
        self.version = files.version
        self.manifest = files.manifest
        self.shard = files.shard
        self.local_shard = Shard(
            files.manifest,
            files.shard,
            files.files_path,
            files.live_path,
            pool_window=config.pool_window,
            live_limits=files.live_limits,
            feedback=files.feedback,
        )
        self.applied_at = map_shared_file(files.freshness_path).cast("d")
        self.max_lag = config.pool_max_lag
        self.completeness = CompletenessCheck(self.local_shard.live)

    @functools.cached_property
    def engine(self) -> Engine:
        return Engine(self.local_shard)

    def answer_message(self, message: Buffer) -> bytes:
        """Return the reply to another server's message, or raise ValueError if that is malformed."""
        return answer_message(self.engine, message)

    def warm(self) -> None:
        """Load the kernels, and map the pages of the files and of the live state."""
        compile_kernels()
        self.local_shard.touch_pages()

    def set_pool_time(self, applied_at: float, copy_lag: float = 0.0) -> None:
        """Readers load the time before `copy_lag`, so they never combine it with the lag of an earlier read."""
        self.applied_at[3] = copy_lag
        self.applied_at[1] = applied_at

    def set_applied_time(self, applied_at: float, copy_lag: float = 0.0) -> None:
        self.applied_at[2] = copy_lag
        self.applied_at[0] = applied_at

    def is_replayed(self) -> bool:
        return self.applied_at[0] > 0

    def get_log_lag(self) -> float:
        """Return the seconds by which hides and this shard's users may trail the log. It grows if the writer stops."""
        return read_clock() - self.applied_at[0] if self.is_replayed() else math.inf

    def get_pool_lag(self) -> float:
        return read_clock() - self.applied_at[1] if self.applied_at[1] else math.inf

    def get_log_margin(self) -> float:
        """Return the part of `max_lag` that is left by the log's lag, and by that of a follower's copy."""
        return self.max_lag - self.get_log_lag() - self.applied_at[2]

    def get_pool_margin(self) -> float:
        return self.max_lag - self.get_pool_lag() - self.applied_at[3]

    def is_lagging(self) -> bool:
        return self.get_log_margin() < 0

    def is_pool_degraded(self) -> bool:
        return self.get_pool_margin() < 0


async def open_version(files: VersionLocation, config: ServingConfig) -> LoadedVersion:
    """Map a version's pages and compile its kernels, off the event loop."""
    loaded = await asyncio.to_thread(LoadedVersion, files, config)
    await asyncio.to_thread(loaded.warm)
    return loaded


async def release_version(versions: dict[Key, Any], key: Key) -> None:
    """Remove the entry of `key`, and return once it is unmapped, because the next version may need its memory.

    Reference cycles can retain it, such as the tracebacks of refused requests.
    """
    if key in versions:
        references = [versions.pop(key)]
        reference = weakref.ref(references[0])
        await asyncio.to_thread(references.clear)
        for delay in _COLLECTION_DELAYS:
            if reference() is not None:
                await asyncio.sleep(delay)
                await asyncio.to_thread(_collect_if_alive, reference)


def _collect_if_alive(reference: weakref.ref[Any]) -> None:
    if reference() is not None:
        gc.collect()

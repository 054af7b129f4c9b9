"""Builds a graph in this process, with the stages that a cluster runs."""

import time
from pathlib import Path

import pyarrow as pa

from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.memory_source import MemoryEventSource
from coengage.build.pipeline import build_graph
from coengage.config import Config
from coengage.core.errors import InvalidInputError
from coengage.core.fit_progress import StageCallback
from coengage.core.manifest import Manifest
from coengage.core.resources import read_core_count

_BUILD_ID = "graph"


def build_locally(
    events: pa.Table,
    config: Config,
    directory: Path,
    *,
    shard_count: int = 1,
    thread_count: int | None = None,
    cut_time_ms: int | None = None,
    previous: Manifest | None = None,
    on_progress: StageCallback | None = None,
) -> Manifest:
    """Build the graph of validated `events` (EVENT_SCHEMA). Each file is at `directory / file.name`.

    Tuning and training start from `previous`, an earlier build in `directory`.
    """
    cut_time_ms = time.time_ns() // 1_000_000 if cut_time_ms is None else cut_time_ms
    executor = LocalExecutor(LocalStore(directory, _BUILD_ID), thread_count or read_core_count(), on_progress)
    source = MemoryEventSource(events, cut_time_ms)
    manifest = build_graph(
        executor,
        source,
        config,
        build_id=_BUILD_ID,
        log_offset=0,
        cut_time_ms=cut_time_ms,
        shard_count=shard_count,
        previous=previous,
    )
    if manifest.replicated_list_share == 0:
        raise InvalidInputError(
            f"serving.replicated_memory={manifest.replicated_memory} leaves no room for item lists beside the item IDs "
            "and other replicated files: raise or unset it"
        )
    return manifest

"""Collects the files of a build's manifest from stages that finish in any order."""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace

from coengage.build.stages.lists import ShardFile
from coengage.core.files import FileReference
from coengage.core.manifest import GraphQuality, Manifest, ModelFiles
from coengage.core.memory_division import TOLERANCE
from coengage.index.shard_files import compute_image_offsets


class ManifestParts:
    def __init__(
        self,
        header: Manifest,
        version_memory: int | None,
        table_bytes: int,
        on_partial_manifest: Callable[[Manifest], object],
    ) -> None:
        """`header` is the manifest without files."""
        self.shard_count, self.version_memory, self._table_bytes = header.shard_count, version_memory, table_bytes
        self.export_files: list[FileReference] = []
        self.models: ModelFiles | None = None
        self.header, self._on_partial_manifest = header, on_partial_manifest
        self._serving_files: dict[str, tuple[Sequence[FileReference], Sequence[ShardFile]]] = {}  # By stage.

    def add_serving_files(
        self, stage: str, *, common: Sequence[FileReference] = (), sharded: Sequence[ShardFile] = ()
    ) -> None:
        self._serving_files[stage] = common, sharded
        self._on_partial_manifest(self._create_manifest([stage], []))

    def derive_list_budget(self) -> float:
        """Return the bytes that the serving files so far leave for the item lists, and record the common budget."""
        manifest = self._create_manifest(list(self._serving_files), [])
        common_size, *shard_sizes = (
            compute_image_offsets(files)[-1] for files in (manifest.common_files, *manifest.shard_files)
        )
        budgets = [] if manifest.replicated_memory is None else [manifest.replicated_memory]
        if self.version_memory is not None:
            # A version that exceeds its half of the memory even without lists takes the other half too.
            other_bytes = self._table_bytes + max(shard_sizes)
            half_count = 2 if other_bytes + common_size > TOLERANCE * self.version_memory else 1
            budgets.append(max(half_count * self.version_memory - other_bytes, 0))
        self.header = self.header.model_copy(update={"replicated_memory": min(budgets, default=None)})
        return min(budgets, default=math.inf) - common_size

    def add_quality(self, list_sample: FileReference, quality: GraphQuality) -> None:
        assert self.models is not None
        self.models = replace(self.models, list_sample=list_sample)
        self.header = self.header.model_copy(update={"quality": quality})

    def get_stage_bytes(self, stage: str) -> int:
        """Return the size of the files of `stage` that every server holds."""
        return sum(file.size for file in self._serving_files.get(stage, ((), ()))[0])

    def merge_parts(self) -> Manifest:
        manifest = self._create_manifest(sorted(self._serving_files), self.export_files)
        return manifest.model_copy(update={"models": self.models})

    def _create_manifest(self, stages: Sequence[str], export_files: list[FileReference]) -> Manifest:
        manifest = self.header.model_copy(update={"export_files": export_files}, deep=True)
        for stage in stages:
            common, sharded = self._serving_files[stage]
            manifest.common_files.extend(common)
            for part in sharded:
                manifest.shard_files[part.shard].append(part.file)
        return manifest

"""Loads shards into memory, and keeps the previous version's on standby for a rollback.

See journal/decisions/publication/rollback.md.
"""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AsyncExitStack
from pathlib import Path
from typing import NamedTuple, NoReturn

from coengage.core.errors import CoengageError, CorruptFileError
from coengage.core.manifest import Manifest
from coengage.core.tasks import start_task
from coengage.index.formats import FORMAT_VERSION
from coengage.index.shard_files import write_converted_files
from coengage.index.validation import validate_shard
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.files import VersionFiles, verify_file
from coengage.roles.server.versions.image import create_image


class MalformedGraphError(CoengageError):
    """The files are what the build wrote, so fetching them again can't help."""


class LoadedShard(NamedTuple):
    manifest: Manifest
    shard: int
    image_path: Path
    restoration: asyncio.Task[NoReturn]  # Keeps the files on disk equal to the image.
    resources: AsyncExitStack
    retraction_bound: int  # See VersionRecord.


class ShardLoader:
    def __init__(
        self,
        files: VersionFiles,
        pacer: Pacer,
        allocator: SharedFileAllocator,
        release_live_state: Callable[[Path], Awaitable[None]],
        standby_duration: float,
    ) -> None:
        self._files, self._pacer, self._allocator = files, pacer, allocator
        self._release_live_state = release_live_state
        self._standby_duration = standby_duration
        self._standby: LoadedShard | None = None

    async def load_shard(
        self, manifest: Manifest, shard: int, peers: Sequence[str], retraction_bound: int, max_other_bytes: int
    ) -> LoadedShard:
        """Return the standby if it matches, or else a new image. The caller must close its `resources`.

        Released files are freed at once if the memory of the other versions exceeds `max_other_bytes`.
        """
        if standby := self._take_standby():
            if (standby.manifest.build_id, standby.shard) == (manifest.build_id, shard):
                async with standby.resources:
                    if standby.retraction_bound != retraction_bound:
                        await self._release_live_state(standby.image_path)
                    return standby._replace(resources=standby.resources.pop_all(), retraction_bound=retraction_bound)
            await standby.resources.aclose()
        if manifest.serving_format_version != FORMAT_VERSION:
            await self._files.fetch_files(manifest, shard, peers, verify_file)
            manifest = await asyncio.to_thread(write_converted_files, manifest, shard, self._files.directory)
        files = manifest.get_serving_files(shard)
        if self._allocator.get_total_size() > max_other_bytes:
            await self._allocator.finish_releases()
        async with AsyncExitStack() as resources:
            image = create_image(
                files, functools.partial(self._files.fetch_files, manifest, shard, peers), self._pacer, self._allocator
            )
            image_path = await resources.enter_async_context(image)
            try:
                await asyncio.to_thread(validate_shard, manifest, shard, image_path, self._pacer.choose_thread_count())
            except CorruptFileError as error:
                raise MalformedGraphError(error) from error
            resources.push_async_callback(self._release_live_state, image_path)
            restoration = asyncio.create_task(self._files.restore_files(files, image_path))
            resources.callback(restoration.cancel)
            resources.callback(asyncio.create_task(self._files.fetch_list_sample(manifest, peers)).cancel)
            return LoadedShard(manifest, shard, image_path, restoration, resources.pop_all(), retraction_bound)

    async def fetch_files(self, manifest: Manifest, shard: int, peers: Sequence[str]) -> None:
        """Do the part of `load_shard` that needs no memory."""
        await self._files.fetch_files(manifest, shard, peers)

    async def keep_standby(self, loaded: LoadedShard) -> None:
        """Take over the `resources` of `loaded`, for at most `standby_duration`."""
        await self.release_standby()
        self._standby = loaded._replace(resources=loaded.resources.pop_all())
        self._standby_timer = asyncio.get_running_loop().call_later(
            self._standby_duration, lambda: start_task(self.release_standby())
        )

    async def release_standby(self) -> None:
        if standby := self._take_standby():
            await standby.resources.aclose()

    def _take_standby(self) -> LoadedShard | None:
        standby, self._standby = self._standby, None
        if standby:
            self._standby_timer.cancel()
        return standby

"""The archive's copy of the workers' aggregates, from which a build continues when workers have lost theirs.

A checkpoint is a directory with the files of all parts, and their description. Workers transfer the files.
"""

import itertools
import random
import secrets
from collections.abc import Iterable, Sequence
from dataclasses import replace

import aiohttp
import msgspec

from coengage.config import Config
from coengage.core.aggregates import FORMAT_VERSION, StoredAggregates
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference, compute_checksum
from coengage.core.tasks import map_concurrently
from coengage.log.archive.store import MIN_BYTES_PER_SECOND, Archive
from coengage.transport.peer_session import create_peer_session

CHECKPOINT_PREFIX = "checkpoint-"
CHECKPOINT_INTERVAL_MS = 86_400_000
TRANSFER_PATH = "/v1/checkpoint-transfers"
_DESCRIPTION_NAME = "aggregates.json"
_TRANSFERS_PER_WORKER = 2
_MIN_TRANSFER_TIMEOUT = 60.0


class Checkpoint(msgspec.Struct, frozen=True):
    directory: str
    size: int  # Of all files.
    description_checksum: str
    log_offset: int
    cut_time_ms: int
    aggregates_version: int

    def is_superseded_by(self, aggregates: StoredAggregates) -> bool:
        is_old = abs(aggregates.rule.cut_time_ms - self.cut_time_ms) >= CHECKPOINT_INTERVAL_MS
        return is_old or self.aggregates_version != FORMAT_VERSION


class TransferRequest(msgspec.Struct):
    file: FileReference  # On the worker.
    archived_name: str
    is_upload: bool
    state_revision: int = 0  # Of ArchiveState, for an upload.


def generate_checkpoint_name(log_offset: int) -> str:
    return f"{CHECKPOINT_PREFIX}{log_offset:012d}-{secrets.token_hex(8)}"


async def write_checkpoint(
    config: Config, aggregates: StoredAggregates, directory: str, state_revision: int
) -> Checkpoint:
    """Have the holders of `aggregates` copy them to the archive's `directory`. Each file is read back and checked."""

    async def upload_file(index: int) -> None:
        await _request_transfer(
            config, files[index].addresses, TransferRequest(files[index], f"{directory}/{index}", True, state_revision)
        )

    files, description = aggregates.files, msgspec.json.encode(aggregates)
    workers = {address for file in files for address in file.addresses}
    await map_concurrently(upload_file, _shuffle_indexes(len(files)), _TRANSFERS_PER_WORKER * len(workers))
    await Archive(config).write_file(f"{directory}/{_DESCRIPTION_NAME}", description)
    size, checksum = len(description) + sum(file.size for file in files), compute_checksum([description])
    return Checkpoint(directory, size, checksum, aggregates.log_offset, aggregates.rule.cut_time_ms, FORMAT_VERSION)


async def load_checkpoint(
    config: Config, checkpoint: Checkpoint, workers: Sequence[str], directory: str
) -> StoredAggregates:
    """Have `workers` download one copy of each part into their `directory`."""

    async def download_file(index: int) -> FileReference:
        file = replace(files[index], name=f"{directory}/checkpoint/{index}.{files[index].checksum}")
        start = index * len(workers) // len(files)  # The worker that will probably merge the part.
        candidates = itertools.islice(itertools.cycle(workers), start, start + 2)
        request = TransferRequest(file, f"{checkpoint.directory}/{index}", False)
        return replace(file, addresses=(await _request_transfer(config, candidates, request),))

    if checkpoint.aggregates_version != FORMAT_VERSION:
        raise UnavailableError(f"the checkpoint has unsupported format_version={checkpoint.aggregates_version}")
    name = f"{checkpoint.directory}/{_DESCRIPTION_NAME}"
    description = await Archive(config).read_file(name, checkpoint.description_checksum)
    aggregates = msgspec.json.decode(description, type=StoredAggregates)
    files = aggregates.files
    indexes = _shuffle_indexes(len(files))
    copies = await map_concurrently(download_file, indexes, _TRANSFERS_PER_WORKER * len(workers) + 1)
    parts = list(aggregates.parts)
    for index, file in zip(indexes, copies, strict=True):
        parts[index] = replace(parts[index], file=file)
    return replace(aggregates, parts=tuple(parts))


def _shuffle_indexes(part_count: int) -> list[int]:
    """Consecutive parts share a worker, so concurrent transfers need another order."""
    return random.sample(range(part_count), part_count)


async def _request_transfer(config: Config, workers: Iterable[str], request: TransferRequest) -> str:
    """Return the first of `workers` that completes `request`."""
    cause = "no worker is connected"
    async with create_peer_session(config, _MIN_TRANSFER_TIMEOUT + request.file.size / MIN_BYTES_PER_SECOND) as session:
        for worker in workers:
            try:
                async with session.post(
                    f"http://{worker}{TRANSFER_PATH}", data=msgspec.msgpack.encode(request)
                ) as reply:
                    if reply.ok:
                        return worker
                    cause = f"worker {worker}: {await reply.text()}"
            except (aiohttp.ClientError, OSError) as error:
                cause = f"worker {worker}: {error!r}"
    raise UnavailableError(f"cannot transfer {request.archived_name}: {cause}")

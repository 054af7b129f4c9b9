"""The records of the files that each imported bundle holds."""

from collections.abc import Iterable

from coengage.config import Config
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import EtcdClient, Put, Range
from coengage.log.archive.bundle import get_directory
from coengage.log.format.segment import Segment
from coengage.log.imports.messages import FILE_KEY_SIZE, ListedFile
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.losses import read_losses
from coengage.log.read.reader import SegmentReader
from coengage.log.read.retractions import read_retractions
from coengage.transport.files.client import FileClient

_FILES_PREFIX = "/log/imported-files-v1/"  # + directory: the concatenated keys of its files.


def encode_saved_files(directory: str, files: Iterable[ListedFile]) -> Put:
    return Put(_FILES_PREFIX + directory, b"".join(file.key for file in files))


async def read_saved_offsets(config: Config, etcd: EtcdClient, job_offset: int, now_ms: int) -> dict[bytes, int]:
    """Return the offsets of the saved files, by key. Delete the records of the bundles that are gone.

    Before `job_offset`, a file counts only if builds use all its events. So an import restores what was retracted,
    lost or has left the history window, as an ordinary import does.
    """

    def is_used(bundle: Segment) -> bool:
        window = config.build.history_window
        return not (
            (window and bundle.acknowledged_at < now_ms - 1000 * window)
            or any(loss.first_offset == bundle.first_offset for loss in losses)
            or any(retraction.events.select_segments([bundle]) for retraction in retractions if not retraction.is_undo)
        )

    items = (await etcd.txn([], [Range(_FILES_PREFIX, prefix=True, page_size=16)])).ranges[0].items
    catalog, losses = await read_catalog(etcd), await read_losses(etcd)
    async with FileClient(config) as files:
        reader = SegmentReader(files, config.cluster.storage_nodes, range(SLOT_COUNT))
        retractions = await read_retractions(reader, catalog.retraction_segments)
    bundles, offsets = {get_directory(bundle): bundle for bundle in catalog.bundles}, dict[bytes, int]()
    for item in items:
        if (bundle := bundles.get(item.key.removeprefix(_FILES_PREFIX))) is None:
            await etcd.delete(item.key)
        elif bundle.first_offset >= job_offset or is_used(bundle):
            starts = range(0, len(item.value), FILE_KEY_SIZE)
            offsets |= {item.value[start : start + FILE_KEY_SIZE]: bundle.first_offset for start in starts}
    return offsets

"""A log on real storage nodes, beside a plain record of what it acknowledged."""

import asyncio
import contextlib
import pickle
import random

import pyarrow as pa

from coengage.core.ids import get_slots, hash_ids
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import Compare, EtcdClient
from coengage.events.schema import LOGGED_EVENT_SCHEMA
from coengage.events.validation import normalize_events
from coengage.log.maintenance.compaction import Compactor
from coengage.log.maintenance.garbage import GarbageCollector
from coengage.log.maintenance.schedule import run_maintenance
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.cut import open_cut
from coengage.log.read.reader import SegmentReader
from coengage.log.write.committer import load_segment_kernels
from coengage.log.write.writer import LogWriter
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

ALL_SLOTS = range(SLOT_COUNT)
LEADER_KEY = "/log/test-leader"
FUTURE_MS = 10**13  # Later than every deletion. All other timestamps are earlier than every deletion.


def convert_to_tuples(events):
    assert events.schema == LOGGED_EVENT_SCHEMA
    return list(zip(*events.drop_columns("acknowledged_at").to_pydict().values(), strict=True))


def read_events(cut, slots):
    return (rows.select(LOGGED_EVENT_SCHEMA.names) for rows in map(cut.create_filter(slots), cut.read_rows(slots)))


async def read_cut(cut, slots=ALL_SLOTS):
    tables = await asyncio.to_thread(lambda: list(read_events(pickle.loads(pickle.dumps(cut)), slots)))
    return sorted(row for table in tables for row in convert_to_tuples(table))


@contextlib.asynccontextmanager
async def run_in_background(coroutine):
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(coroutine)
        yield
        task.cancel()


def start_maintenance(log):
    return run_in_background(run_maintenance(log.config, log.etcd, log.files, log.leader_condition, lambda: 0))


@contextlib.asynccontextmanager
async def open_log(config):
    load_segment_kernels()  # As in a server, so that no write's timeout includes a compilation.
    async with EtcdClient(config) as etcd, FileClient(config) as files, LogWriter(config, etcd, files) as writer:
        await etcd.put(LEADER_KEY, b"leader")
        yield RecordedLog(config, etcd, files, writer)


class RecordedLog:
    def __init__(self, config, etcd, files, writer):
        self.config, self.etcd, self.files, self.writer = config, etcd, files, writer
        self.addresses = config.cluster.storage_nodes
        self.leader_condition = Compare(LEADER_KEY, "value", "==", b"leader")
        self.clock = ClusterClock(config, files)
        self.reader = SegmentReader(files, self.addresses, ALL_SLOTS)
        self.compactor = Compactor(config, etcd, self.leader_condition, self.clock)
        self._rows = []  # (user_id, item_id, event_type, timestamp, offset, backfill)
        self._deletion_offsets = {}
        self._generator = random.Random(0)

    def generate_events(self, row_count, user_id=None, event_types=("share", "click", "like"), timestamp=None):
        records = [
            {
                "user_id": user_id or f"user-{self._generator.randrange(300)}",
                "item_id": f"é{self._generator.randrange(1000)}",
                "event_type": self._generator.choice(event_types),
                "timestamp": self._generate_timestamp() if timestamp is None else timestamp,
            }
            for _ in range(row_count)
        ]
        return normalize_events(pa.Table.from_pylist(records), None, 0)

    def _generate_timestamp(self):
        return self._generator.choice([0, FUTURE_MS]) + self._generator.randrange(10**12)

    async def append_events(self, row_count, *, backfill=False, writer=None, **options):
        events = self.generate_events(row_count, **options)
        offset = await (writer or self.writer).append_events(events, backfill=backfill)
        self.record_events(events, offset, backfill)
        return offset

    def record_events(self, events, offset, backfill):
        self._rows += [(*event.values(), offset, backfill) for event in events.to_pylist()]

    async def delete_user(self, user_id):
        self._deletion_offsets[user_id] = await self.writer.append_deletions([user_id])

    def get_expected_rows(self, slots=ALL_SLOTS, *, after_offset=0, include_backfill=True):
        row_slots = get_slots(hash_ids(pa.array([row[0] for row in self._rows], pa.string()))).tolist()
        return sorted(
            row
            for row, slot in zip(self._rows, row_slots, strict=True)
            if slot in slots
            and row[4] > max(after_offset, self._deletion_offsets.get(row[0], 0))
            and (row[0] not in self._deletion_offsets or row[3] >= FUTURE_MS)
            and (include_backfill or not row[5])
        )

    async def read_all_rows(self):
        async with open_cut(self.config, self.etcd, self.leader_condition, 0) as cut:
            return await read_cut(cut)

    async def read_hides(self):
        rows = await self.reader.read_hides((await read_catalog(self.etcd)).hide_segments)
        return {row["item_id"]: row["is_hidden"] for row in rows.sort_by("offset").to_pylist()}

    async def compact_log(self, retained_offset=0):
        catalog = await read_catalog(self.etcd)
        offsets = {"settled_offset": catalog.revision, "overdue_offset": catalog.revision}
        await self.compactor.compact_log(catalog, self.addresses, retained_offset=retained_offset, **offsets)

    async def list_files(self):
        return {address: await self.files.list_files(address) for address in self.addresses}

    async def collect_garbage(self):
        collector = GarbageCollector(self.etcd, self.files, self.compactor.output_names)
        return await collector.collect_garbage(await self.list_files())

    async def has_only_committed_files(self):
        """Collect garbage, and return whether every node then has exactly the catalog's files."""
        names = {segment.name for segment in (await self.collect_garbage()).segments}
        return all(listing.keys() == names for listing in (await self.list_files()).values())

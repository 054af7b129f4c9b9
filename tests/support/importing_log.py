"""An ArchivedLog with a worker and a leader that run imports in this process."""

import asyncio
import contextlib

import pyarrow as pa
import pyarrow.parquet as pq

from coengage.cli.node_files import override_config
from coengage.etcd.membership import Registration, leave_cluster
from coengage.events.read_options import ReadOptions
from coengage.events.schema import convert_to_client_schema
from coengage.log.archive.archiver import Archiver
from coengage.log.archive.store import Archive
from coengage.log.imports.access import compute_access_digest, hash_sample
from coengage.log.imports.importer import run_imports
from coengage.log.imports.inputs import list_stored_inputs
from coengage.log.imports.jobs import ImportOptions, ImportRequest, JobInput, read_job, start_job
from coengage.log.imports.service import ImportService
from coengage.log.metadata.catalog import read_catalog
from coengage.transport.files.service import FileService
from tests.support.archived_log import ALL_OFFSETS
from tests.support.event_log import run_in_background
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until_async

TASK_MEMORY = 1 << 20  # So a file of 5,000 events fills a segment.


class Importer:
    def __init__(self, log, directory):
        self.log, self.directory = log, directory
        self.archiver = Archiver(log.config, log.etcd, log.leader_condition, log.clock)
        self._file_count = 0

    def write_file(self, *tables):
        self._file_count += 1
        path = self.directory / f"part-{self._file_count}.parquet"
        pq.write_table(convert_to_client_schema(pa.concat_tables(tables)), path)
        return path

    def run_leader(self):
        log = self.log
        return run_in_background(run_imports(log.config, log.etcd, log.leader_condition, log.clock, self.archiver))

    async def maintain_archive(self):
        await self.archiver.maintain_archive(await read_catalog(self.log.etcd), self.log.addresses, ALL_OFFSETS)
        assert self.archiver.last_error is None

    async def start_import(self, *paths, access_digest=None, event_types=None, **options):
        paths = list(map(str, paths or [self.directory]))
        if access_digest is None:
            access_digest = compute_access_digest(
                hash_sample(source) for source in list_stored_inputs(paths, ReadOptions())
            )
        request = ImportRequest(paths, ImportOptions(**options), access_digest)
        event_types = event_types or tuple(self.log.config.events.weights)
        return (await start_job(self.log.etcd, JobInput(request, event_types))).import_id

    async def wait_for_status(self, import_id, predicate=lambda status: status.has_ended):
        async def read_status():
            status = (await read_job(self.log.etcd, import_id)).status
            return predicate(status) and status

        return await wait_until_async(read_status, "the import's status")

    async def run_import(self, *paths, **options):
        import_id = await self.start_import(*paths, **options)
        async with self.run_leader():
            return await self.wait_for_status(import_id)

    async def import_events(self, *tables):
        """Import one file per table, as one bundle, and return its offset."""
        status = await self.run_import(*map(self.write_file, tables))
        assert (status.state, status.accepted) == ("finished", sum(map(len, tables)))
        for events in tables:
            self.log.record_events(events, status.offset, backfill=True)
        return status.offset


@contextlib.asynccontextmanager
async def open_importer(log, directory):
    (input_directory := directory / "input").mkdir()
    with reserve_ports() as port:
        config = override_config(log.config, node={"name": "worker", "port": port}, build={"task_memory": TASK_MEMORY})
        service, archive = FileService(config, directory / "worker"), Archive(config)
        routes = ImportService(config, log.etcd, log.files, archive, thread_count=2).create_routes()
        service.application.add_routes([*routes, archive.running_writes.route])
        registration, importer = (
            Registration(log.etcd, config, "worker", thread_count=2),
            Importer(log, input_directory),
        )
        try:
            async with service, run_in_background(registration.run()):
                await registration.is_registered.wait()
                await importer.maintain_archive()
                yield importer
        finally:
            await leave_cluster(config)


@contextlib.asynccontextmanager
async def pause_calls(monkeypatch, owner, name):
    """Yield an event that is set once a call of the coroutine function waits. The calls continue at the exit."""
    function, is_waiting, may_continue = getattr(owner, name), asyncio.Event(), asyncio.Event()

    async def call_function(*arguments, **keywords):
        is_waiting.set()
        await may_continue.wait()
        return await function(*arguments, **keywords)

    with monkeypatch.context() as patch:
        patch.setattr(owner, name, call_function)
        yield is_waiting
        may_continue.set()

"""Workloads that send events with write IDs, or through `import --on-workers`."""

import asyncio
import contextlib
import subprocess
import tempfile
from pathlib import Path

import msgspec

from tests.faults import dataset
from tests.faults.history import Operation
from tests.faults.recorder import read_time
from tests.faults.workload import Workload
from tests.support.cluster import COMMAND

_WRITE_ID_SECONDS = 900  # Outlasts every fault.
_RETRY_DELAY = 0.1


class WriteIdWorkload(Workload):
    """Sends each attempt of a live write to two random servers at once, with one write ID."""

    async def _write_live_events(self, index):
        write = Operation("live", index, "write_id", read_time(), status=200)
        deadline_ms = int(1000 * (write.start + _WRITE_ID_SECONDS))
        headers = {"Coengage-Write-ID": f"{deadline_ms:015d}-{self._random.getrandbits(64):016x}"}
        options = {"json": dataset.generate_live_events(index), "headers": headers}
        while not write.result:
            attempts = [self._send_request("identified_write", index, "/v1/events", **options) for _ in range(2)]
            write.result = next(filter(None, await asyncio.gather(*attempts)), None)
            await asyncio.sleep(0 if write.result else _RETRY_DELAY)
        self._recorder.append_operation(write)
        self._live_indexes.append(index)
        await self._send_request("identified_write", index, "/v1/events", **options)


class ImportWorkload(Workload):
    """Imports batches on the workers, then deletes their users during a second import of the same events."""

    @contextlib.asynccontextmanager
    async def run_clients(self):
        with tempfile.TemporaryDirectory() as self._import_directory:
            async with super().run_clients(), asyncio.TaskGroup() as tasks:
                loop = tasks.create_task(self._repeat_write(self._import_batch, 1))
                yield
                await self._write_locks[self._import_batch].acquire()
                loop.cancel()

    async def _import_events(self, kind, batch):
        """Repeat the command until it succeeds, and record that as one operation."""
        path = Path(self._import_directory, f"{kind}-{batch}.jsonl")
        path.write_bytes(msgspec.json.Encoder().encode_lines(dataset.generate_batch_events(batch)))
        write = Operation(kind, batch, "command", read_time(), status=200)
        arguments = "import", "--on-workers", path, "--json", f"--api-key={self._recorder.api_key}", "--url"
        while not write.result:
            attempt = Operation("import_command", batch, "command", read_time())
            command = [*COMMAND, *arguments, ",".join(self._endpoints)]
            process = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
            if process.returncode:
                attempt.error = process.stderr
            else:
                attempt.result = write.result = msgspec.json.decode(process.stdout)
            self._recorder.append_operation(attempt)
        self._recorder.append_operation(write)

    async def _import_batch(self, index):
        await self._import_events("batch", batch := next(self._batch_indexes))
        self._saved_batches.append(batch)
        if index % 2:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._import_events("repeat", batch))
                await asyncio.sleep(self._random.uniform(0, 3))
                body = {"user_ids": dataset.get_deletable_users(batch)}
                await self._write_until_saved("delete", batch, "/v1/users/delete", body)
                self._deleted_batches.append(batch)

"""Checks the guarantees during a run of benchmarks.remote_load, on a cluster with default settings.

`record` runs beside the load, with the API key in $COENGAGE_API_KEY. `check` needs no cluster.
"""

import asyncio
import contextlib
import functools
import gzip
import json
import math
import os
import signal
from collections import Counter
from pathlib import Path

import click
import uvloop

from coengage.config import parse_config
from tests.faults import checker
from tests.faults.campaign import report_verdicts
from tests.faults.history import Operation, read_history
from tests.faults.recorder import read_time
from tests.faults.routes import create_get
from tests.faults.verdicts import CHECKS, check_history
from tests.faults.workload import Workload, record_workload

IMPORTED_ITEM_COUNT = 16
MAX_CLOCK_SKEW = 3  # Seconds between the client machines.
INDEXES_PER_SECOND = 10  # Exceeds the write rate, so that consecutive recordings share no batch.
VIOLATING_OUTCOMES = ("invalid", "version_decreased")
OPTIONAL_CHECK_NAMES = (  # ProbeWorkload gives them no case.
    *("broadcast", "staleness", "deleted_ids", "filters", "refusals", "readiness"),
    *("write_order", "replicas", "rollbacks", "removals"),
)


class ProbeWorkload(Workload):
    """About 90 requests a second. It sends no build, rollback or directive, which would change the measured load."""

    recent_batch_count = 1500

    @contextlib.asynccontextmanager
    async def run_clients(self):
        await self._write_base_events(0)
        await self._write_library_batch(0)
        rates = {self._read_status: 1, self._read_library: 10, self._read_graph: 30, self._read_recent_batch: 15}
        rates |= {self._read_imported_item: 10, self._read_pool: 20}
        writes = (self._write_library_batch, self._write_plain_batch, self._write_live_events)
        async with asyncio.TaskGroup() as tasks:
            loops = [tasks.create_task(self._repeat_request(tasks, *entry)) for entry in rates.items()]
            for write in writes:
                tasks.create_task(self._repeat_write(write, 0.8))
            yield
            self._is_stopping = True
            for loop in loops:
                loop.cancel()

    async def _read_imported_item(self, _scheduled_time):
        item = self._random.randrange(IMPORTED_ITEM_COUNT)
        await self._read_items("imported_similar", item, create_get("/v1/similar-items", item_id=item))


def convert_load_batches(record):
    for batch in record["batches"]:
        start = record["start_time"] + batch["second"]
        yield Operation(
            "load",
            (batch["distinct_count"], batch["checksum"]),
            "library",
            start - MAX_CLOCK_SKEW,
            start + batch.get("latency", 0) + MAX_CLOCK_SKEW,
            result={"offset": batch["offset"]} if "offset" in batch else None,
        )


def infer_import(history):
    """Return a write of the events that the first recorded version has beyond the recorded writes."""
    status = min(checker.get_statuses(history), key=lambda status: status.result["log_offset"])
    remainder = checker.compute_remainder(status, checker.collect_writes(history).values())
    return Operation("import", remainder, "plain", 0, status.start, result={"offset": status.result["log_offset"]})


def check_graph_ages(history):
    """No graph becomes stale within a run, but the age by which a server decides that is never too low."""
    for status, min_age in checker.compute_min_ages(history, checker.get_statuses(history)):
        yield status, status.result["graph_age_seconds"] >= min_age


@click.group(help=__doc__)
def main():
    pass


@main.command("record")
@click.argument("endpoints", nargs=-1, required=True)
@click.option("--output", type=click.Path(path_type=Path), required=True, help="The history, as gzipped JSON lines.")
@click.option("--seconds", type=float, required=True, help="SIGTERM ends the recording earlier.")
def record_history(endpoints, output, seconds):
    """Record a client's requests and responses."""
    create_workload = functools.partial(ProbeWorkload, first_index=int(read_time() % 1e6 * INDEXES_PER_SECOND))

    async def run_client():
        stop_event, api_key = asyncio.Event(), os.getenv("COENGAGE_API_KEY")
        async with record_workload(endpoints, api_key, output, parse_config({}), 0, create_workload):
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop_event.set)
            asyncio.get_running_loop().call_later(seconds, stop_event.set)
            await stop_event.wait()

    uvloop.run(run_client())


@main.command("check")
@click.argument("paths", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
def check_records(paths):
    """Check the histories (*.jsonl.gz) and the load records (*.json.gz) of all runs on one cluster."""
    history, outcomes = [], Counter()
    for path in paths:
        if path.name.endswith(".jsonl.gz"):
            history += read_history(path)
        else:
            record = json.loads(gzip.decompress(path.read_bytes()))
            history += convert_load_batches(record)
            for window in record["windows"]:
                outcomes.update(window["outcomes"])
    history.sort(key=lambda operation: operation.end)
    delays = [delay for _, delay in checker.compute_publication_delays(history)]
    history.append(infer_import(history))
    skipped_checks = (checker.check_publication, checker.check_hidden_items, checker.check_deleted_users)
    checks = [*(check for check in CHECKS if check not in skipped_checks), check_graph_ages]
    report_verdicts(
        history,
        check_history(history, checks),
        OPTIONAL_CHECK_NAMES,
        imported_event_count=history[-1].key[0],
        max_publication_seconds=round(max(filter(math.isfinite, delays), default=0), 1),
        writes_after_last_cut=delays.count(math.inf),
        load_outcomes=dict(+outcomes),
    )
    if any(outcomes[name] for name in VIOLATING_OUTCOMES):
        raise click.ClickException(f"the load generator counted outcomes among {VIOLATING_OUTCOMES}")


if __name__ == "__main__":
    main()

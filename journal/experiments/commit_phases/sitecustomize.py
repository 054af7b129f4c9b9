"""Times the phases of live commits. With this directory in PYTHONPATH, processes append to $PHASE_LOG.

Run this file to print the percentiles of that log.
"""

import asyncio
import collections
import functools
import inspect
import os
import sys
import time
from pathlib import Path


def record_phase(name, seconds):
    with Path(os.environ["PHASE_LOG"]).open("a") as file:
        print(name, seconds, file=file)


def time_phase(owner, attribute, name):
    function = getattr(owner, attribute)

    @functools.wraps(function)
    def call_function(*arguments, **options):
        start_time, result = time.monotonic(), function(*arguments, **options)
        if not inspect.isawaitable(result):
            record_phase(name, time.monotonic() - start_time)
            return result

        async def await_result():
            value = await result
            record_phase(name, time.monotonic() - start_time)
            return value

        return await_result()

    setattr(owner, attribute, call_function)


async def monitor_loop():
    while True:
        start_time = time.monotonic()
        await asyncio.sleep(0.02)
        record_phase("loop_lag", time.monotonic() - start_time - 0.02)


def instrument_storage_node():
    from coengage.log.metadata.epoch import Epoch
    from coengage.log.relay import service
    from coengage.log.write.committer import Committer
    from coengage.roles.storage import merge_service

    initialize = service.AppendRelay.__init__

    def initialize_relay(relay, *arguments):
        initialize(relay, *arguments)
        relay.monitor = asyncio.create_task(monitor_loop())
        time_phase(relay._committer._uploader, "upload_file", "upload")

    service.AppendRelay.__init__ = initialize_relay
    time_phase(service.AppendRelay, "handle_request", "in_relay")
    time_phase(service.AppendRelay, "_gather_requests", "gather")
    time_phase(service, "_combine_segments", "combine")
    time_phase(Committer, "attempt_save", "upload_and_etcd")
    time_phase(Epoch, "commit_segment", "etcd")
    time_phase(merge_service.MergeService, "run_merge", "merge")


if __name__ == "__main__":
    phases = collections.defaultdict(list)
    with Path(os.environ["PHASE_LOG"]).open() as log_file:
        for phase, value in map(str.split, log_file):
            phases[phase].append(1000 * float(value))
    for phase, values in sorted(phases.items()):
        values.sort()
        print(phase, len(values), *(round(values[int(share * (len(values) - 1))]) for share in (0.5, 0.99, 1)))
elif "storage" in sys.orig_argv:
    instrument_storage_node()

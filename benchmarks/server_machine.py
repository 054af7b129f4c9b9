"""Tools that run beside a server on its machine during benchmarks.remote_load."""

import contextlib
import json
import os
import signal
import time
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.request_load import compile_program
from coengage.core.slots import get_shard_slots

SAMPLE_INTERVAL = 2.0
THROTTLE_PERIOD = 0.003
RATE_NAMES = "busy_cores", "stolen_cores", "main_process_cores", "request_process_cores"


@click.group(help=__doc__)
def main():
    pass


@main.command()
@click.option("--port", type=int, required=True)
@click.option("--shard", nargs=2, type=int, required=True, metavar="I N", help="Announce shard I (from 0) of N.")
def serve_fixed_response(port, shard):
    """Answer every request with the same response."""
    executable_path, slots = compile_program("fixed_response_server"), get_shard_slots(*shard)
    os.execv(executable_path, [executable_path, *map(str, (port, slots.start, slots.stop))])


@main.command()
@click.argument("pid", type=int)
def record_usage(pid):
    """Print the CPU seconds and the memory of the server PID and its machine, until the server exits."""
    server = psutil.Process(pid)
    while server.is_running():
        with contextlib.suppress(psutil.NoSuchProcess):
            machine, memory = psutil.cpu_times(), psutil.virtual_memory()
            cpu_seconds = (  # In the order of RATE_NAMES.
                sum(machine) - machine.idle - machine.iowait - machine.steal,
                machine.steal,
                sum(server.cpu_times()[:2]),
                sum(sum(child.cpu_times()[:2]) for child in server.children(recursive=True)),
            )
            sample = {"time": time.time(), "cpu_seconds": cpu_seconds, "used_bytes": memory.total - memory.available}
            print(json.dumps(sample), flush=True)
        time.sleep(SAMPLE_INTERVAL)


@main.command()
@click.option("--interval", nargs=2, type=float, required=True, metavar="START END", help="Unix times.")
@click.argument("paths", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
def report_usage(interval, paths):
    """Sum the mean cores in the outputs of record-usage, and print the servers' peak memory."""
    cpu_seconds, peak_bytes = np.zeros(len(RATE_NAMES)), []
    for path in paths:
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        times, counters = (np.array([sample[name] for sample in samples]) for name in ("time", "cpu_seconds"))
        increases = np.maximum(np.diff(counters, axis=0), 0)  # A restart resets the processes' counters.
        cpu_seconds += np.diff(np.clip(times, *interval)) / np.diff(times) @ increases
        used_bytes = [sample["used_bytes"] for sample in samples if interval[0] <= sample["time"] <= interval[1]]
        peak_bytes += [max(used_bytes)] if used_bytes else []
    result = dict(zip(RATE_NAMES, (cpu_seconds / np.ptp(interval)).round(1), strict=True))
    result["median_peak_gib"], result["max_peak_gib"] = (np.quantile(peak_bytes, [0.5, 1]) / 2**30).round(1)
    print(json.dumps(result))


@main.command()
@click.argument("pid", type=int)
@click.option("--speed", default=1 / 3, help="The share of every 3 ms in which the processes may run.")
@click.option("--seconds", default=60)
def throttle_server(pid, speed, seconds):
    """Slow down the server PID and its request processes."""
    process_ids = [pid, *(child.pid for child in psutil.Process(pid).children(recursive=True))]
    start_time = time.monotonic()

    def send_signal(signal_number):
        for process_id in process_ids:
            os.kill(process_id, signal_number)

    try:
        while (elapsed := time.monotonic() - start_time) < seconds:
            phase = elapsed / THROTTLE_PERIOD % 1
            send_signal(signal.SIGCONT if phase < speed else signal.SIGSTOP)
            time.sleep(((speed if phase < speed else 1) - phase) * THROTTLE_PERIOD)
    finally:
        send_signal(signal.SIGCONT)


if __name__ == "__main__":
    main()

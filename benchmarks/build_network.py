"""Show where a build's time goes when its workers have links of limited and unequal bandwidth.

Each worker runs in its own network namespace, behind a token bucket in both directions, and the nodes use TLS.
Run it as root in a new namespace: unshare --net python -m benchmarks.build_network LOG_DIRECTORY
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path

import click
import numpy as np
import psutil
import tomli_w

from benchmarks.support.build_faults import FAULT_STAGE, FAULTS, run_fault
from coengage import Client
from coengage.config import load_config
from coengage.core.errors import UnavailableError
from tests.support.waiting import wait_until

BRIDGE_HOST = "10.9.0.1"  # Of the nodes that are not workers.
RATE_RANGE = 0.59, 1.38  # The slowest and the fastest of 48 virtual machines, relative to their median.


def run_commands(*commands, prefix=()):
    for command in commands:
        subprocess.run([*prefix, *command.split()], check=True)


def limit_link(index, process_id, rate):
    """Let the link to the network namespace of `process_id` carry `rate` bytes per second each way."""
    bucket = f"root tbf rate {rate:.0f}bps burst 64k latency 50ms"
    run_commands(f"tc qdisc replace dev link{index} {bucket}")
    run_commands(f"tc qdisc replace dev eth0 {bucket}", prefix=["nsenter", f"--net=/proc/{process_id}/ns/net"])


def run_worker_fault(workers, rates, fault, is_finished):
    worker = workers[index := len(workers) // 2]
    if fault != "link":
        run_fault(worker.send_signal, fault, is_finished)
        return
    limit_link(index, worker.pid, rates[index] / 10)
    is_finished.wait()
    limit_link(index, worker.pid, rates[index])


def create_namespace(stack, index, host, rate):
    """Return the command prefix that runs a program on `host`, whose link carries `rate` bytes per second each way."""
    command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
    holder = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    holder.stdout.readline()
    prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    run_commands(
        f"ip link add name link{index} mtu 9000 type veth peer name eth0 mtu 9000 netns {holder.pid}",
        f"ip link set link{index} master bridge0 up",
    )
    commands = f"ip address add {host}/24 dev eth0", "ip link set eth0 up", "ip link set lo up"
    run_commands(*commands, prefix=prefix)
    limit_link(index, holder.pid, rate)
    return prefix


def start_nodes(stack, directory, command, settings, rates, port):
    """Return the workers' processes and a client."""
    run_commands("ip link set lo up", "ip link add name bridge0 mtu 9000 type bridge", "ip link set bridge0 up")
    run_commands(f"ip address add {BRIDGE_HOST}/24 dev bridge0")
    hosts = [f"10.9.0.{index + 2}" for index in range(len(rates))]
    prefixes = {host: create_namespace(stack, index, host, rates[index]) for index, host in enumerate(hosts)}
    (directory / "settings.toml").write_text(tomli_w.dumps(settings))
    options = dict.fromkeys(("storage", "servers", "controllers"), BRIDGE_HOST) | {"workers": ",".join(hosts)}
    options |= {"output-directory": directory / "config", "data-directory": directory / "data"}
    options |= {"config": directory / "settings.toml", "port": port, "internal-port": port + 10}
    arguments = [f"--{name}={value}" for name, value in options.items()]
    subprocess.run([*command, "init", "--no-public-tls", *arguments], check=True, capture_output=True)
    workers, environment = {}, os.environ | {"COENGAGE_LOG_LEVEL": "debug"}
    for path in sorted(directory.glob("config/hosts/*/*.toml")):
        config, role = load_config(path), path.stem.partition("-")[0]
        arguments = [*prefixes.get(config.node.host, ()), *command, "node", role, "--config", path, "--supervised"]
        log = stack.enter_context((directory / f"{path.stem}.log").open("w"))
        process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stderr=log, env=environment, process_group=0)
        stack.enter_context(process)  # Closing its stdin ends it.
        if role == "worker":
            workers[config.node.host] = psutil.Process(process.pid)
        elif role == "server":
            client = stack.enter_context(
                Client(f"http://{BRIDGE_HOST}:{port}", api_key=config.security.api_keys["admin"][0])
            )
    return [workers[host] for host in hosts], client


def read_counters(workers):
    """Return the time, the workers' CPU seconds, those of their event loops, and the bytes that they have sent."""
    cpu_seconds = loop_seconds = 0
    for worker in workers:
        with contextlib.suppress(psutil.NoSuchProcess, OSError):
            cpu_seconds += sum(worker.cpu_times()[:2])
            loop_seconds += int(Path(f"/proc/{worker.pid}/schedstat").read_text().split()[0]) / 1e9
    links = psutil.net_io_counters(pernic=True)
    return time.time(), cpu_seconds, loop_seconds, sum(links[name].bytes_recv for name in links if "link" in name)


def read_attempts(log_text):
    """Return the used attempts of each stage, from the controller's debug log."""
    attempts = defaultdict(list)
    for fields in (json.loads(line) for line in log_text.splitlines() if "attempt finished" in line):
        if fields["is_used"]:
            attempts[fields["stage"]].append(fields)
    return attempts


def print_stages(stages, attempts, samples, total_rate):
    print("stage        seconds  limit  used MB  sent MB  50% done, 90%  tasks on a CPU  CPU-s  event loops")
    for stage in stages:
        interval = stage["started_at"], stage["started_at"] + stage["seconds"]
        cpu_seconds, loop_seconds, size = (np.ptp(np.interp(interval, samples[0], row)) for row in samples[1:])
        if not (tasks := attempts[stage["name"]]):
            continue
        end_times = defaultdict(float)
        first_time = min(task["start_seconds"] for task in tasks)
        for task in tasks:
            end_time = task["start_seconds"] + task["seconds"] - first_time
            end_times[task["worker"]] = max(end_times[task["worker"]], end_time)
        median_time, late_time = np.percentile(list(end_times.values()), [50, 90])
        cpu_share = stage["cpu_seconds"] / sum(task["seconds"] for task in tasks)
        print(
            f"{stage['name']:12}{stage['seconds']:8.1f}{stage['network_bytes'] / total_rate:7.1f}"
            f"{stage['network_bytes'] / 1e6:9.0f}{size / 1e6:9.0f}{median_time:9.1f}"
            f"{late_time:6.1f}{cpu_share:16.0%}{cpu_seconds:7.1f}{loop_seconds:13.1f}"
        )


def measure_build(client, workers, log_path, rates, fault):
    fault_name, _, fault_stage = (fault or "").partition("@")
    is_finished, log_size, samples = threading.Event(), log_path.stat().st_size, [read_counters(workers)]
    fault_thread = threading.Thread(target=run_worker_fault, args=(workers, rates, fault_name, is_finished))

    def record_samples():
        while not is_finished.wait(0.1):
            samples.append(read_counters(workers))

    def inject_fault(status):
        if fault and not fault_thread.ident and status["build"]["stage"] == (fault_stage or FAULT_STAGE):
            fault_thread.start()

    threading.Thread(target=record_samples).start()
    try:
        client.build(inject_fault)
    finally:
        is_finished.set()
    stages, log_text = client.get_status()["build"]["stages"], log_path.read_text()[log_size:]
    print_stages(stages, read_attempts(log_text), np.array(samples).T, rates.sum())
    _, cpu_seconds, loop_seconds, sent_bytes = np.subtract(samples[-1], samples[0])
    return {
        "fault": fault,
        "stage_seconds": round(
            max(stage["started_at"] + stage["seconds"] for stage in stages) - stages[0]["started_at"], 1
        ),
        "sent_megabytes": round(sent_bytes / 1e6),
        "worker_cpu_seconds": round(cpu_seconds, 1),
        "event_loop_cpu_seconds": round(loop_seconds, 1),
        "failed_tasks": log_text.count("task failed"),
        "quarantines": log_text.count("avoiding slow"),
        "recomputed_stages": log_text.count("recomputing the files"),
        "load_average": round(os.getloadavg()[0]),
    }


def count_workers(client):
    with contextlib.suppress(UnavailableError):
        return sum(node["role"] == "worker" for node in client.get_status()["nodes"])


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("log_directory", type=Path)
@click.option("--workers", "worker_count", default=16)
@click.option("--threads", default=3, help="Per worker.")
@click.option("--rate", default=12e6, help="The median worker's bytes per second, each way.")
@click.option("--slowest-share", default=0.59, help="The slowest worker's rate, as a share of --rate.")
@click.option("--task-memory", default="64MiB")
@click.option("--command", default=f"{sys.executable} -m coengage", help="Runs the nodes, such as another release's.")
@click.option("--port", default=16000)
@click.option("--runs", default=2, help="The first one also loads the kernels.")
@click.option("--fault", "faults", multiple=True, help=f"Add a run with one of {FAULTS} or link, then @STAGE if any.")
def main(log_directory, worker_count, threads, rate, slowest_share, task_memory, command, port, runs, faults):
    if set(psutil.net_if_addrs()) - {"lo"}:
        raise click.UsageError("run this benchmark in a new network namespace")
    rates = rate * np.interp(np.linspace(0, 1, worker_count), [0, 0.5, 1], [RATE_RANGE[0], 1, RATE_RANGE[1]])
    rates[0] = slowest_share * rate
    settings = {"node": {"threads": threads}, "ranking": {"tune": False}, "build": {"task_memory": task_memory}}
    settings["serving"] = {"shards": 1}
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        workers, client = start_nodes(stack, Path(name), command.split(), settings, rates, port)
        wait_until(lambda: count_workers(client) == worker_count, "all workers", 300)
        client.send_events(log_directory, backfill=True)
        for fault in [None] * runs + list(faults):
            print(
                json.dumps(measure_build(client, workers, Path(name, "controller-0.log"), rates, fault)),
                flush=True,
            )


if __name__ == "__main__":
    main()

"""`coengage up`."""

import contextlib
import os
import queue
import signal
import threading
import time
from typing import Any

import click

from coengage.cli.local_cluster.layout import PORT_COUNT, LocalClusterOptions
from coengage.cli.local_cluster.supervisor import run_local_cluster
from coengage.cli.options import LocalPath, config_option
from coengage.config.source import export_config_source

_SIGNAL_CHECK_INTERVAL = 0.5
_HANGUP_TIMEOUT = 3.0  # A later SIGHUP is not that of the closed terminal.
_POSITIVE = click.IntRange(min=1)


@click.command(context_settings={"show_default": True})
@click.option(
    "--data-directory",
    required=True,
    type=LocalPath(file_okay=False),
    help="Holds all data and logs. The same directory resumes the cluster.",
)
@click.option(
    "--port",
    default=LocalClusterOptions.port,
    type=click.IntRange(1, 65536 - PORT_COUNT),
    help=f"The first of {PORT_COUNT} ports, and the first endpoint.",
)
@click.option("--shards", type=_POSITIVE, show_default="serving.shards, 2", help="Shard count.")
@click.option("--replicas", default=LocalClusterOptions.replicas, type=_POSITIVE, help="Servers per shard.")
@click.option(
    "--storage-nodes", default=LocalClusterOptions.storage_nodes, type=click.IntRange(1, 7), help="Copies of the log."
)
@click.option("--workers", default=LocalClusterOptions.workers, type=_POSITIVE, help="Build workers.")
@click.option("--controllers", default=LocalClusterOptions.controllers, type=_POSITIVE, help="One leads at a time.")
@config_option
def command(**parameters: Any) -> None:
    """Run a cluster on this machine, until SIGINT or SIGTERM."""
    options = LocalClusterOptions(**parameters)
    interrupt_on_signals()
    reload_requests = _queue_reload_signals()
    if options.config_path:
        export_config_source(options.config_path)
    with contextlib.suppress(KeyboardInterrupt), run_local_cluster(options) as supervisor:
        click.echo(f"Ready at {supervisor.endpoints[0]}")
        click.echo(f"Logs are in {options.data_directory / 'logs'}. Press Ctrl-C to stop.", err=True)
        # After a pause, any thread may receive a pending signal. Python runs the handler when the main thread wakes.
        while True:
            with contextlib.suppress(queue.Empty):
                reload_requests.get(timeout=_SIGNAL_CHECK_INTERVAL)
                supervisor.reload_servers()


def _queue_reload_signals() -> queue.SimpleQueue[int]:
    """Return a queue that receives each SIGHUP. That of a closed terminal raises KeyboardInterrupt instead."""
    requests, terminal_descriptors = queue.SimpleQueue[int](), list(filter(os.isatty, range(3)))

    def handle_signal(signal_number: int, _frame: object) -> None:
        if not all(map(os.isatty, terminal_descriptors)):
            signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Both the shell and the kernel send one.
            raise KeyboardInterrupt
        requests.put(signal_number)

    def discard_closed_terminal() -> None:
        """After `disown` or `setsid`, the terminal closes without a signal."""
        while terminal_descriptors and all(map(os.isatty, terminal_descriptors)):
            time.sleep(_SIGNAL_CHECK_INTERVAL)
        time.sleep(_HANGUP_TIMEOUT)
        terminal_descriptors.clear()

    threading.Thread(target=discard_closed_terminal, name="terminal-monitor", daemon=True).start()
    signal.signal(signal.SIGHUP, handle_signal)
    return requests


def interrupt_on_signals() -> None:
    """Raise KeyboardInterrupt on SIGTERM, and on SIGINT even if a shell started this process with it ignored."""

    def raise_interrupt(_signal_number: int, _frame: object) -> None:
        # make forwards the SIGTERM that its process group gets, and that second one must not abort the shutdown.
        signal.signal(signal.SIGTERM, lambda *_: None)
        raise KeyboardInterrupt

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, raise_interrupt)

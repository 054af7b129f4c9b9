"""`coengage plan`"""

from typing import Any

import click

from coengage.build.plan import EVENTS_PER_USER
from coengage.cli.capacity.model import SECONDS_PER_DAY, Layout, Machine, Workload
from coengage.cli.capacity.planner import MIN_LIST_SHARE, plan_capacity
from coengage.cli.options import json_option
from coengage.cli.output import print_json, print_table
from coengage.config.base import parse_duration
from coengage.core.slots import SLOT_COUNT
from coengage.events.attributes import MAX_ATTRIBUTE_COUNT

_GIB = 1 << 30
_REFRESH_INTERVALS = Workload.refresh_seconds, 2 * Workload.refresh_seconds  # Both leave time to repeat a failed build.
_COUNT = click.FloatRange(0, 1e15)
_LAYOUT_COUNT = click.IntRange(1, 100_000)


@click.command(context_settings={"show_default": True})
@click.option("--users", required=True, type=click.FloatRange(1, 4e9), help="Users in the history, such as 900e6.")
@click.option("--items", required=True, type=click.FloatRange(1, 3.2e9), help="Items in the history.")
@click.option("--attributes", default=0, type=click.IntRange(0, MAX_ATTRIBUTE_COUNT), help="Attribute names of items.")
@click.option("--events-per-day", required=True, type=_COUNT)
@click.option("--impressions-per-day", default=0, type=_COUNT, help="Of events.seen_durations, besides the events.")
@click.option("--seen-duration", default="24h", type=parse_duration, metavar="DURATION", help="Of an impression.")
@click.option("--requests-per-second", required=True, type=_COUNT, help="At the peak.")
@click.option("--history", default="90d", type=parse_duration, metavar="DURATION", help="The length of the log.")
@click.option("--archive/--no-archive", default=False, help="Whether log.archive is set.")
@click.option(
    "--events-per-user",
    default=EVENTS_PER_USER,
    type=_COUNT,
    help="The least mean that the graph must keep. Above the default, set build.event_budget as printed.",
)
@click.option(
    "--list-share",
    default=MIN_LIST_SHARE,
    type=click.FloatRange(0, 1),
    help="The least share of the item lists to keep.",
)
@click.option("--build-time", default="45m", type=parse_duration, metavar="DURATION", help="From the cut until served.")
@click.option("--replicas", default=4, type=click.IntRange(2), help="At least this many per shard.")
@click.option("--cores", default=32, type=click.IntRange(1), help="Per machine.")
@click.option("--memory-gib", default=256, type=click.IntRange(1), help="Per machine.")
@click.option("--network-gbit", default=25.0, type=click.FloatRange(0.01), help="Per machine, sent plus received.")
@click.option(
    "--worker-writes-tb", default=10.0, type=_COUNT, help="The most that a worker's disks may write each day."
)
@click.option(
    "--refresh-interval", type=parse_duration, metavar="DURATION", show_default="1h, or 2h if that saves machines"
)
@click.option(
    "--max-batch-delay", "batch_seconds", default=f"{Layout.batch_seconds:g}s", type=parse_duration, metavar="DURATION"
)
@click.option("--routing/--no-routing", default=True, help="Whether clients send a request to its user's shard.")
@click.option("--shards", "shard_count", type=click.IntRange(1, SLOT_COUNT), help="Use this count.")
@click.option("--servers", "server_count", type=_LAYOUT_COUNT, help="Use this count.")
@click.option("--processes", "process_count", type=_LAYOUT_COUNT, help="Use this count per server.")
@click.option("--workers", "worker_count", type=_LAYOUT_COUNT, help="Use this count.")
@click.option("--storage-nodes", "storage_count", type=click.IntRange(1, 7), help="Use this count.")
@click.option("--resident-versions", "resident_version_count", type=click.IntRange(1, 2), help="Use this count.")
@click.option("--event-budget", type=click.FloatRange(1, 1e15), help="Use this instead of the cluster's default.")
@json_option
def command(
    users: float,
    items: float,
    attributes: int,
    events_per_day: float,
    impressions_per_day: float,
    seen_duration: float,
    requests_per_second: float,
    history: float,
    archive: bool,
    events_per_user: float,
    list_share: float,
    build_time: float,
    replicas: int,
    cores: int,
    memory_gib: int,
    network_gbit: float,
    worker_writes_tb: float,
    refresh_interval: float | None,
    routing: bool,
    as_json: bool,
    **layout: Any,
) -> None:
    """Estimate the machines and disk that a workload needs. This extrapolates from graphs of up to 10M nodes."""
    event_rate = events_per_day / SECONDS_PER_DAY
    intervals = _REFRESH_INTERVALS if refresh_interval is None else (refresh_interval,)
    workload = Workload(
        users,
        items,
        event_rate * history,
        event_rate,
        requests_per_second,
        intervals[0],
        routing,
        archive,
        attribute_count=attributes,
        impressions_per_second=impressions_per_day / SECONDS_PER_DAY,
        seen_seconds=seen_duration,
    )
    machine = Machine(cores, memory_gib * _GIB, network_gbit * 1e9 / 8)
    fixed = {name: value for name, value in layout.items() if value is not None}
    plan = plan_capacity(
        workload,
        machine,
        replicas,
        build_time,
        events_per_user,
        list_share,
        worker_writes_tb * 1e12,
        intervals[1:],
        **fixed,
    )
    if as_json:
        print_json(plan)
        return
    rows = [
        [name, role.machine_count, f"{role.disk_bytes / _GIB:,.1f}", f"{role.daily_write_bytes / _GIB:,.1f}"]
        for name, role in plan.roles.items()
    ]
    print_table(["role", "machines", "disk GiB each", "GiB written each day"], rows)
    click.echo(
        f"serving.shards = {plan.shard_count}, serving.processes = {plan.process_count}, "
        f'build.refresh_interval = "{plan.refresh_seconds:g}s",\n'
        f'build.task_memory = "{plan.task_memory >> 20}MiB", '
        f"serving.resident_versions = {plan.resident_version_count}\n"
        f"History: {history / SECONDS_PER_DAY:g} days, {plan.history_event_count:,} events. "
        "The log keeps growing unless build.history_window and log.retention are set.\n"
        f"Event budget: {plan.event_budget:,}, so the graph retains {plan.retained_share:.1%} of the events\n"
        f"Item lists: {plan.replicated_list_share:.1%} of the entries stay\n"
        f"Memory: {plan.server_memory_bytes / _GIB:,.1f} GiB per server, "
        f"{plan.worker_memory_bytes / _GIB:,.1f} GiB per worker\n"
        f"A server's disk for only one version: {plan.min_server_disk_bytes / _GIB:,.1f} GiB\n"
        f"Live events: {plan.live_memory / _GIB:,.1f} GiB per server, of at most {plan.live_memory_limit / _GIB:,.1f}\n"
        f"Serving: {plan.serving_cores:g} busy cores in server and storage processes\n"
        f"Build: {plan.build_seconds:,} s until served, {plan.build_cpu_seconds:,} CPU-seconds"
    )
    if plan.impression_memory:
        click.echo(f'Impressions: serving.impression_memory = "{(plan.impression_memory >> 20) + 1}MiB"')
    for larger in plan.larger_clusters:
        click.echo(
            f"With {larger.server_count} servers of {larger.memory_bytes / _GIB:,.0f} GiB in "
            f"{larger.shard_count} shards, {larger.replicated_list_share:.1%} of the entries would stay"
        )

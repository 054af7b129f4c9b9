"""`coengage plan`"""

import click

from coengage.api.capacity import Machine, Workload, plan_capacity
from coengage.cli.options import json_option
from coengage.cli.output import print_json, print_table
from coengage.core.config.base import parse_duration

_GIB = 1 << 30
_COUNT = click.FloatRange(0, 1e15)


@click.command(context_settings={"show_default": True})
@click.option("--users", required=True, type=click.FloatRange(1, 4e9), help="Users in the history, such as 900e6.")
@click.option("--items", required=True, type=click.FloatRange(1, 3.2e9), help="Items in the history.")
@click.option("--events-per-day", required=True, type=_COUNT)
@click.option("--requests-per-second", required=True, type=_COUNT, help="At the peak.")
@click.option("--history", default="24h", type=parse_duration, metavar="DURATION", help="History window and retention.")
@click.option("--build-time", default="20m", type=parse_duration, metavar="DURATION", help="The longest build.")
@click.option("--replicas", default=3, type=click.IntRange(2), help="At least this many per shard.")
@click.option("--cores", default=32, type=click.IntRange(1), help="Per machine.")
@click.option("--memory-gib", default=256, type=click.IntRange(1), help="Per machine.")
@click.option("--network-gbit", default=25.0, type=click.FloatRange(0.01), help="Per machine, sent plus received.")
@json_option
def command(
    users: float,
    items: float,
    events_per_day: float,
    requests_per_second: float,
    history: float,
    build_time: float,
    replicas: int,
    cores: int,
    memory_gib: int,
    network_gbit: float,
    as_json: bool,
) -> None:
    """Estimate the machines and disk that a workload needs. This extrapolates from graphs of up to 10M nodes."""
    workload = Workload(users, items, events_per_day, history, requests_per_second)
    plan = plan_capacity(workload, Machine(cores, memory_gib * _GIB, network_gbit * 1e9 / 8), replicas, build_time)
    if as_json:
        print_json(plan)
        return
    rows = [[name, role.machine_count, f"{role.disk_bytes / _GIB:,.1f}"] for name, role in plan.roles.items()]
    print_table(["role", "machines", "disk GiB each"], rows)
    click.echo(
        f"serving.shards = {plan.shard_count}, with {plan.server_memory_bytes / _GIB:,.1f} GiB of memory per server. "
        f"Serving keeps {plan.serving_cores:g} cores busy, and a build takes {plan.build_seconds:,} s."
    )

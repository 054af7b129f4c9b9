"""Breaks one guarantee at a time in a copy of the source, and requires the checker to notice. This needs root."""

import os
import shutil
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import click
import uvloop

from tests.faults.backlogs import delay_events
from tests.faults.campaign import create_isolated_deployment
from tests.faults.cluster_faults import (
    kill_shard,
    replace_disks_in_turn,
    restart_from_old_majority,
    start_server_without_controllers,
    stop_builds_after_switch,
    stop_shard,
    wait_for_windowed_cuts,
)
from tests.faults.history import read_history
from tests.faults.host_faults import (
    partition_from_servers,
    partition_from_storage,
    partition_node,
    start_with_clock_ahead,
    suspend_node,
)
from tests.faults.process_faults import kill_node
from tests.faults.scenario import Step, run_scenario
from tests.faults.swaps import force_swaps
from tests.faults.verdicts import check_history
from tests.faults.workload import BusyWorkload, Workload
from tests.faults.wraps import RING_BYTES, WrapWorkload
from tests.faults.write_paths import WriteIdWorkload


class Mutation(NamedTuple):
    check_name: str | None  # The check that must fail. None: all must pass.
    file_name: str
    original: str
    replacement: str
    config_name: str = "flag"
    fault: Callable = partition_from_storage
    node_groups: tuple = (("server-0",), ("server-1",))  # Each group gets `fault` in turn.
    create_workload: type = Workload
    has_swaps: bool = False
    has_zones: bool = False


SOURCE_DIRECTORY = Path(__file__).parents[2] / "src"
CONTROLLERS = (("controller-0", "controller-1"),)
EACH_SERVER = tuple((f"server-{index}",) for index in range(4))
ALL_SERVERS = (sum(EACH_SERVER, ()),)
WORKER = (("worker-0",),)  # Its faults excuse no failed request.
STORAGE_NODE = (("storage-0",),)
MUTATIONS = {
    "lost_event": Mutation(
        "saved_events",
        "log/write/commit_queue.py",
        "Batch(table, row_range,",
        "Batch(table, row_range[len(row_range) == 14 and origin.received_at % 1 < 0.02 :],",
    ),
    "short_window": Mutation(
        "saved_events",
        "log/read/cut.py",
        "now_ms - 1000 * seconds",
        "now_ms - 900 * seconds",
        "retention",
        fault=wait_for_windowed_cuts,
        node_groups=(("worker-0",),),
    ),
    "window_after_outage": Mutation(
        "saved_events",
        "log/read/cut.py",
        "Window(published_log_offset",
        "Window(1 << 60",
        "retention",
        node_groups=CONTROLLERS,
    ),
    "mixed_versions": Mutation(
        "single_version",
        "roles/server/shards/service.py",
        "self._versions.get(version)",
        "self._versions.get(max([version, *self._versions]))",
    ),
    "unlimited_lease": Mutation(
        "monotonic_versions", "roles/server/versions/state.py", "read_clock() < self.lease_deadline", "self.version > 0"
    ),
    "unreported_lag": Mutation("pool", "roles/server/versions/loaded_version.py", "config.pool_max_lag", "math.inf"),
    "local_clock": Mutation(
        "pool",
        "log/tail/commit_times.py",
        "(await self._clock.read_time()).expiry_ms",
        "int(1000 * __import__('time').time())",
        fault=start_with_clock_ahead,
    ),
    "late_stale_flag": Mutation(
        "staleness",
        "roles/server/reads/retriever.py",
        "get_age() >",
        "get_age() - 1 >",
        fault=stop_builds_after_switch,
        node_groups=(("controller-0",),),
    ),
    "no_stale_refusal": Mutation(
        "staleness",
        "roles/server/reads/retriever.py",
        '== "refuse"',
        "is None",
        "refuse",
        fault=stop_builds_after_switch,
        node_groups=(("controller-0",),),
    ),
    "ignored_hide": Mutation("hidden_items", "live/writer.py", "key, is_hidden[row]", "key, False"),
    "ignored_attribute_removal": Mutation(
        "filters",
        "log/tail/attributes.py",
        "await apply(rows.select",
        'await apply(rows.filter(pa.compute.list_value_length(rows["values"]).cast(pa.bool_())).select',
    ),
    "unreported_attribute_lag": Mutation(
        "filters", "roles/server/versions/loaded_version.py", "config.pool_max_lag", "math.inf"
    ),
    "ignored_directives": Mutation(
        "deleted_users", "roles/server/feed/live_feed.py", "if chunk.deletions.num_rows:", "if False:"
    ),
    "early_acknowledgement": Mutation(
        "monotonic_versions",
        "roles/server/versions/reconciler.py",
        "await wait_for_event(self._read_requested, delay)",
        "self._lease.acknowledged_version = publication.pending.version; self._publish_state(); "
        "await asyncio.sleep(uuid.uuid4().int % 2)",
        create_workload=BusyWorkload,
    ),
    "no_wait": Mutation(
        "offsets",
        "roles/storage/admission.py",
        "absent_indexes - record.nonvoters",
        "frozenset()",
        fault=restart_from_old_majority,
        node_groups=STORAGE_NODE,
    ),
    "early_readiness": Mutation(
        "readiness",
        "roles/server/app/monitoring_routes.py",
        "if not self._has_been_ready:",
        "if False:",
        fault=start_server_without_controllers,
    ),
    "empty_node_is_up": Mutation(  # The log is lost, so no build succeeds again.
        "recovery",
        "roles/storage/segment_repair.py",
        "await self._copy_segments(missing_segments)",
        "not self._missing_names.clear()",
        fault=replace_disks_in_turn,
        node_groups=STORAGE_NODE,
    ),
    "unflagged_neighbors": Mutation(
        "hidden_items",
        "roles/server/reads/retriever.py",
        "self._is_late(), http_head",
        "False, http_head",
        fault=partition_node,
        node_groups=EACH_SERVER,
    ),
    "deleted_neighbor": Mutation(
        "deleted_ids",
        "retrieval/similar_items.py",
        "not is_bit_set(items.blocked, ranked_keys[rank])",
        "True",
    ),
    "repeated_import": Mutation(
        "saved_events", "log/format/tombstones.py", "is_saved_later & is_new", "is_saved_later"
    ),
    "clock_without_suspends": Mutation(  # A replay dates events too early by the suspends, of a pool window of 70 s.
        "pool",
        "log/tail/commit_times.py",
        "bounds[poll_counts])",
        "bounds[poll_counts]) - int(1000 * (read_clock() - __import__('time').monotonic()))",
        "retention",
        suspend_node,
        ALL_SERVERS * 3,
    ),
    "ignored_broadcast": Mutation(
        "broadcast",
        "live/frame_reader.py",
        "for section in frame.sections:",
        "for section in frame.sections if frame.is_snapshot else ():",
    ),
    "unreported_broadcast_lag": Mutation(
        "broadcast",
        "roles/server/reads/retriever.py",
        "self._is_lagging or self._is_pool_degraded",
        "self._is_lagging",
        fault=partition_from_servers,
        node_groups=EACH_SERVER,
    ),
    "refusal_without_other_shard": Mutation(
        "shard_isolation",
        "roles/server/versions/reconciler.py",
        "if version := self._lease.get_serving_version(load_states):",
        "if (version := self._lease.get_serving_version(load_states)) and len(self._snapshot.reports) > 2:",
        fault=kill_shard,
        node_groups=(("server-0",),),
    ),
    "no_handover": Mutation(
        "handover",
        "roles/server/node.py",
        "await reconciler.hand_over_shard()",
        "pass",
        fault=stop_shard,
        node_groups=(("server-0",),),
    ),
    "no_version_without_etcd": Mutation(
        "storage_outage",
        "roles/server/versions/reconciler.py",
        "self._is_connected = False",
        "self._is_connected = False; self._shared.write(ServingState())",
        node_groups=(("storage-0", "storage-1"),),
        fault=partition_node,
    ),
    "ignored_write_id": Mutation(
        "write_ids",
        "log/write/writer.py",
        "self._write_id_queue if origin.write_id else",
        "self._write_id_queue if False else",
        node_groups=WORKER,
        create_workload=WriteIdWorkload,
    ),
    "swap_of_all_replicas": Mutation(
        "swap_capacity",
        "publication/swap.py",
        "    return added_names",
        "    return added_names and [name for name in pending if name not in selected_names]",
        node_groups=WORKER,
        has_swaps=True,
    ),
    "placement_without_zones": Mutation(
        "zone_loss",
        "core/placement.py",
        "Location(zone or host, host)",
        "Location(host, host)",
        fault=kill_node,
        node_groups=(("controller-0", "server-0", "server-2", "storage-0", "worker-0"),),
        has_zones=True,
    ),
    "no_forwarding_during_swap": Mutation(
        "availability",
        "roles/server/versions/reconciler.py",
        "is_between_versions=self._has_served",
        "is_between_versions=False",
        node_groups=WORKER,
        has_swaps=True,
    ),
    "unflagged_wrap": Mutation(
        "lost_events",
        "retrieval/scoring/ranking.py",
        " or has_lost_events(request.profile)",
        "",
        node_groups=WORKER,
        create_workload=WrapWorkload,
    ),
    "flagged_wrap_of_others": Mutation(
        "kept_events",
        "roles/server/feed/live_feed.py",
        "tables.is_obsolete = chunk.is_obsolete",
        "tables.is_obsolete = chunk.is_obsolete or self.fill_monitor.has_lost_events()",
        node_groups=WORKER,
        create_workload=WrapWorkload,
    ),
    "no_build_after_wrap": Mutation(
        "wrap_recovery",
        "roles/server/versions/build_requests.py",
        " or monitor.needs_build() or await _may_wrap_during_build(etcd, monitor)",
        "",
        node_groups=WORKER,
        create_workload=WrapWorkload,
    ),
    "unflagged_deletion_after_wrap": Mutation(
        "removals",
        "live/table_writer.py",
        'bool((fields["flags"] & TRUNCATED).any())',
        "False",
        node_groups=WORKER * 2,
        create_workload=WrapWorkload,
    ),
    "event_after_passing_deletion": Mutation(
        "deleted_ids",
        "log/tail/subscription.py",
        "if part.tombstones is not self._tombstones.snapshot:",
        "if False:",
        fault=delay_events,
        node_groups=ALL_SERVERS * 2,
    ),
}


def count_violations(directory, mutation):
    directory.mkdir()
    deployment = create_isolated_deployment(directory, mutation.config_name, has_zones=mutation.has_zones)
    if mutation.has_swaps:
        force_swaps(deployment)
    if mutation.create_workload is WrapWorkload:
        deployment.patch_servers(RING_BYTES=RING_BYTES)
    if mutation.fault is delay_events:
        deployment.patch_servers(HAS_BACKLOGS=True)
    steps = [
        Step([(mutation.fault, node) for node in deployment.nodes if node.name in names], 22)
        for names in mutation.node_groups
    ]
    counts = {}
    try:
        uvloop.run(run_scenario(deployment, steps, directory / "history.jsonl.gz", 0, mutation.create_workload))
    except* TimeoutError:
        counts["recovery"] = 1
    verdicts = check_history(read_history(directory / "history.jsonl.gz"))
    return counts | {name: len(verdict.violations) for name, verdict in verdicts.items() if verdict.violations}


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(MUTATIONS)))
def main(names):
    with tempfile.TemporaryDirectory() as directory:
        source_directory = shutil.copytree(SOURCE_DIRECTORY, Path(directory, "src"))
        os.environ["PYTHONPATH"] = str(source_directory)
        for name in names or MUTATIONS:
            mutation = MUTATIONS[name]
            path = source_directory / "coengage" / mutation.file_name
            source = path.read_text()
            assert mutation.original in source, f"{mutation.file_name} no longer contains {mutation.original!r}"
            path.write_text(source.replace(mutation.original, mutation.replacement))
            with ProcessPoolExecutor(1) as pool:  # Its namespaces end with the process.
                violation_counts = pool.submit(count_violations, Path(directory, name), mutation).result()
            path.write_text(source)
            print(name, violation_counts, flush=True)
            assert mutation.check_name in (violation_counts or [None]), f"{name} must fail {mutation.check_name=}"


if __name__ == "__main__":
    main()

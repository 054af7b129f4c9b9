"""With memory for one version, publications end, versions never go backward, and shards keep a server."""

import pytest

from coengage.publication import swap, switch
from tests.support import swap_simulation
from tests.support.swap_simulation import DOWNLOAD_SECONDS, FAULTS, LOAD_SECONDS, SLOW_FACTOR, SwapSimulation, run_swaps

SEEDS = range(60)
ZONES = "abcabcab"


@pytest.mark.parametrize("fault", FAULTS)
def test_four_replicas_serve_through_any_one_fault(fault):
    outcomes = run_swaps(SEEDS, 8, [2, 2, 2], fault)
    assert max(outcome.unserved_seconds for outcome in outcomes) == 0
    assert max(outcome.publication_seconds for outcome in outcomes) < SLOW_FACTOR * LOAD_SECONDS / 2


@pytest.mark.parametrize(
    ("server_count", "shard_counts"), [(4, [2, 2, 2]), (6, [2, 2, 2]), (8, [2, 4, 2]), (12, [3, 2, 5]), (9, [4, 3, 1])]
)
def test_two_replicas_serve_through_swaps_and_changes_of_the_shard_count(server_count, shard_counts):
    assert max(outcome.unserved_seconds for outcome in run_swaps(SEEDS, server_count, shard_counts)) == 0


@pytest.mark.parametrize(
    ("server_count", "shard_counts", "fault"),
    [(2, [2, 2, 2], None), (4, [2, 4, 1], None), *((4, [2, 2, 2], fault) for fault in FAULTS)],
)
def test_publications_end_without_a_spare_replica(server_count, shard_counts, fault):
    outcomes = run_swaps(SEEDS[:15], server_count, shard_counts, fault)
    assert max(outcome.publication_seconds for outcome in outcomes) < 1.5 * switch.SPARE_REPLICA_TIMEOUT
    assert fault or max(outcome.unserved_seconds for outcome in outcomes) < 5 * LOAD_SECONDS


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_four_replicas_serve_through_the_loss_of_a_zone(fault):
    assert max(outcome.unserved_seconds for outcome in run_swaps(SEEDS[:20], 8, [2, 2, 2], fault, zones=ZONES)) == 0


def test_simulation_detects_halves_that_ignore_zones(monkeypatch):
    monkeypatch.setattr(swap, "count_colocated", lambda *_: (0, 0))
    assert any(SwapSimulation(seed, 8, [2, 2, 2], "kill", zones=ZONES).run().unserved_seconds for seed in SEEDS[:20])


@pytest.mark.parametrize(("server_count", "resident_count"), [(4, 2), (8, 1)])
def test_stopping_replicas_hand_their_shard_over(server_count, resident_count, monkeypatch):
    arguments = server_count, [2, 2, 2], "stop", resident_count
    assert max(outcome.unserved_seconds for outcome in run_swaps(SEEDS[:15], *arguments)) == 0
    monkeypatch.setattr(swap_simulation, "is_handover_pending", lambda *_: False)
    assert min(outcome.unserved_seconds for outcome in run_swaps(SEEDS[:2], *arguments)) > 0


def test_shard_with_one_live_replica_borrows_a_server_for_its_swap():
    outcomes = run_swaps(SEEDS[:10], 6, [2, 2, 2], "shrink")
    assert max(outcome.publication_seconds for outcome in outcomes) < switch.SPARE_REPLICA_TIMEOUT / 4


def test_slow_server_does_not_hold_the_commit_of_a_version_that_fits():
    outcomes = run_swaps(SEEDS, 8, [2, 2, 2], "slow", resident_count=2)
    max_seconds = 1.5 * (DOWNLOAD_SECONDS + LOAD_SECONDS) + switch.SECOND_HALF_TIMEOUT + switch.LEASE_WAIT_SECONDS + 5
    assert max(outcome.publication_seconds for outcome in outcomes) < max_seconds


def test_simulation_detects_a_swap_of_all_replicas(monkeypatch):
    def select_all(selected_names, _current, pending, _locations, **_options):
        return [name for name, state in pending.items() if state.needs_unload and name not in selected_names]

    monkeypatch.setattr(switch, "select_unloading_servers", select_all)
    assert min(outcome.unserved_seconds for outcome in run_swaps(SEEDS[:5], 8, [2, 2, 2])) > 0

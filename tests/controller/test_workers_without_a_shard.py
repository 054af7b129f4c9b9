"""Workers that reach only the servers of some shards."""

import pytest

from coengage.build.executors.connectivity import select_isolated_workers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="trends2-2: any reachable server keeps a worker in use")
def test_two_workers_that_reach_no_replica_of_a_shard_are_not_both_used():
    first_shard, second_shard = {"server-0", "server-1"}, {"server-2", "server-3"}
    unreachable_peers = {"worker-0": first_shard, "worker-1": first_shard, "worker-2": set()}
    assert select_isolated_workers(unreachable_peers, [first_shard | second_shard]) & {"worker-0", "worker-1"}

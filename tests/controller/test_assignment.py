from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from coengage.publication.assignment import balance_assignments, extend_assignments

names = st.sampled_from("abcdefghijkl")


@given(st.dictionaries(names, st.integers(0, 5)), st.sets(names), st.integers(1, 5))
def test_balance_is_even_and_moves_the_fewest_servers(preferred, servers, shard_count):
    assignments = balance_assignments(preferred, servers, shard_count)
    assert assignments.keys() == servers
    sizes = sorted(Counter(assignments.values())[shard] for shard in range(shard_count))
    assert sum(sizes) == len(servers) and sizes[-1] - sizes[0] <= 1
    preferred_sizes = sorted(Counter(map(preferred.get, servers))[shard] for shard in range(shard_count))
    assert sum(assignments[name] == preferred.get(name) for name in servers) == sum(map(min, sizes, preferred_sizes))


def test_joining_server_gets_the_shard_with_the_fewest_live_replicas():
    assignments = {"a": 0, "b": 0, "c": 1, "down-1": 1, "down-2": 1}
    assert extend_assignments(assignments, ["a", "b", "c", "new"], 2) == assignments | {"new": 1}

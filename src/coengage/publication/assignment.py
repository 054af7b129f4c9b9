"""Assignment of servers to shards."""

from collections import Counter
from collections.abc import Collection, Mapping


def extend_assignments(assignments: Mapping[str, int], servers: Collection[str], shard_count: int) -> dict[str, int]:
    """Give each of `servers` that has no assignment the shard with the fewest replicas among `servers`."""
    extended = dict(assignments)
    replica_counts = Counter(shard for name, shard in assignments.items() if name in servers)
    for name in sorted(set(servers) - set(assignments)):
        extended[name] = min(range(shard_count), key=lambda shard: replica_counts[shard])
        replica_counts[extended[name]] += 1
    return extended


def balance_assignments(preferred: Mapping[str, int], servers: Collection[str], shard_count: int) -> dict[str, int]:
    """Spread `servers` evenly over the shards, moving as few as possible from their `preferred` shard."""
    replica_count, spare_count = divmod(len(servers), shard_count)
    kept: dict[str, int] = {}
    for shard in range(shard_count):
        names = sorted(name for name in servers if preferred.get(name) == shard)
        has_spare = spare_count > 0 and len(names) > replica_count
        spare_count -= has_spare
        kept |= dict.fromkeys(names[: replica_count + has_spare], shard)
    return extend_assignments(kept, servers, shard_count)

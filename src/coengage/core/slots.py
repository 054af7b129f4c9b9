"""Hash slots: the unit in which the log is indexed and nodes are assigned to shards."""

SLOT_BITS = 8  # An ID's slot is the top SLOT_BITS bits of its hash.
SLOT_COUNT = 1 << SLOT_BITS


def get_shard_slots(shard: int, shard_count: int) -> range:
    """Return the slots that satisfy `slot * shard_count // SLOT_COUNT == shard`."""
    return range(-(-shard * SLOT_COUNT // shard_count), -(-(shard + 1) * SLOT_COUNT // shard_count))

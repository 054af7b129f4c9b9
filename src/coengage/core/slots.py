"""Hash slots: the unit in which the log is indexed and nodes are assigned to shards."""

SLOT_BITS = 8  # An ID's slot is the top SLOT_BITS bits of its hash.
SLOT_COUNT = 1 << SLOT_BITS
SLOTS_PER_STRIPE = SLOT_COUNT // 16  # The users of different stripes share no queue of the active pool.
_WORD_MASK = (1 << 64) - 1


def get_shard_slots(shard: int, shard_count: int) -> range:
    """Return the slots that satisfy `slot * shard_count // SLOT_COUNT == shard`."""
    return range(-(-shard * SLOT_COUNT // shard_count), -(-(shard + 1) * SLOT_COUNT // shard_count))


def compute_slot(node_id: bytes) -> int:
    """Return the slot that the kernels of core/ids.py compute, for clients that don't load numba."""
    state = (len(node_id) + 1) * 0x9E3779B97F4A7C15 & _WORD_MASK
    for start in range(0, len(node_id), 8):
        state ^= int.from_bytes(node_id[start : start + 8], "little")
        state = (state ^ state >> 30) * 0xBF58476D1CE4E5B9 & _WORD_MASK
        state = (state ^ state >> 27) * 0x94D049BB133111EB & _WORD_MASK
        state ^= state >> 31
    return state >> (64 - SLOT_BITS)

"""Activities: what a user's shard derives from the log, and applies to its own part of the shared tables."""

from coengage.jit.types import Struct, UInt8, UInt16, UInt32

# The flags of an activity.
FIRST_OF_PAIR = 1  # The user's first engagement with the item.
REMOVAL = 2  # Reverts an engagement of a deleted user.
IN_VERSION = 4  # The removed engagement precedes the log cut. The version's counts keep it.
TRUNCATED = 8  # The removals of this user are incomplete.
KEYS_PER_ACTIVITY = 3  # The item's key, then those of the user's two previous items or NO_INDEX.
# In the pool, an item that the version knows weighs a sixteenth, because the other sources already cover it.
KNOWN_LEVEL_DIVISOR = 4
PREFETCH_DISTANCE = 16  # In activities or words.


class Activity(Struct):
    """Its keys are in a parallel array."""

    user_hash: int
    cluster: UInt32
    acknowledged_at: UInt32  # Unix seconds.
    event_time: UInt32
    number: UInt32  # The low bits of the event's position among all that this server has applied.
    flags: UInt16
    pool_level: UInt8  # 0 if it doesn't affect the pool.
    count_level: UInt8  # 0 if it doesn't affect the counters.

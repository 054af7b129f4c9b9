"""The workload's events. They are functions of an operation's key, so a history doesn't store them.

Users and items form disjoint groups, named in their IDs. Every batch adds nodes, which shifts the indexes of the
others, so a response that mixed two versions would list items of another group.
"""

import functools
import itertools
import random

import numpy as np
import pyarrow.compute as pc

GROUP_COUNT = 8
BASE_NODE_COUNT = 40  # Users, and also items, per group.
HIDEABLE_ITEM_COUNT = 30
RACED_ITEMS = range(HIDEABLE_ITEM_COUNT, HIDEABLE_ITEM_COUNT + 8)  # Further hideable items, two per server.
SELLER_COUNT = 3
KNOWN_ACTIVE_USER_COUNT = 64
STALE_AFTER = 15
HISTORY_WINDOW = 20
POOL_MAX_LAG = 1
WITNESSED_ITEM = "dated-item-0"  # Every graph has it, so a live event makes it a seed.
FIRST_WRAPPED_INDEX = 1_000_000  # Of the dated users whose events are overwritten before their deletion.
# With this cluster_weight, an item's score exceeds MIN_POOL_SCORE only if the item is in a queue.
MIN_POOL_SCORE = 1e-5
FRESHNESS_DEADLINE = 120  # The checker applies it to all configurations, because the workload requests builds.
# Not in _BASE_CONFIG: scheduled builds would conceal a request that starts no build, and shorten the retry delays.
_SHORT_SCHEDULE = {"refresh_interval": "30s", "freshness_deadline": f"{FRESHNESS_DEADLINE}s"}
_BASE_CONFIG = {
    "events": {"weights": {"click": 1, "skip": 0}},
    "ranking": {"tune": False, "cluster_weight": 1e-6},
    "serving": {"stale_after": f"{STALE_AFTER}s", "processes": 1},
}
CONFIGS = {
    "flag": _BASE_CONFIG,
    "refuse": _BASE_CONFIG | {"serving": _BASE_CONFIG["serving"] | {"stale_policy": "refuse"}},
    # The item lists are pruned more as the graph grows, to a fifth after three minutes, and at last to nothing.
    "pruned": _BASE_CONFIG | {"serving": _BASE_CONFIG["serving"] | {"replicated_memory": "600kB"}},
    "retention": {
        **_BASE_CONFIG,
        "serving": _BASE_CONFIG["serving"] | {"pool_window": "70s", "processes": 2},
        "build": {"history_window": f"{HISTORY_WINDOW}s"},
        "log": {"retention": f"{HISTORY_WINDOW}s"},
    },
    # With FloodWorkload.
    "small_memory": {
        **_BASE_CONFIG,
        "build": _SHORT_SCHEDULE,
        "ranking": _BASE_CONFIG["ranking"]
        | {"pool_weight": 5.0},  # Beside the flood's histories, new users weigh 1/64.
        "serving": _BASE_CONFIG["serving"] | {"live_memory": "64MiB"},
    },
    # Deployment sets log.archive. The workload adds retractions, and enough events for tuning.
    "archive": {
        **_BASE_CONFIG,
        "build": _SHORT_SCHEDULE,
        "ranking": _BASE_CONFIG["ranking"] | {"tune": True, "pool_weight": 5.0},  # New users weigh 1/64 there.
        "serving": _BASE_CONFIG["serving"] | {"pool_window": "70s"},
    },
}

_FUTURE_TIMESTAMP = 4_000_000_000_000
_FIRST_TIMESTAMP = 1_700_000_000_000
_TEXT_FIELDS = ("user_id", "item_id", "event_type")
_MASK = (1 << 64) - 1
_GOLDEN_RATIO = 0x9E3779B97F4A7C15


def _create_events(user_ids, item_ids, index=0):
    """Every fifth `index` has future timestamps, and every third a `value`."""
    timestamp = index + (_FUTURE_TIMESTAMP if index % 5 == 4 else _FIRST_TIMESTAMP)
    fields = {"event_type": "click"} | ({"value": 1 + index % 4} if index % 3 == 1 else {})
    return [
        {"user_id": user_id, "item_id": item_id, "timestamp": timestamp + rank, **fields}
        for user_id in user_ids
        for rank, item_id in enumerate(item_ids)
    ]


def _sample_base_items(group, count, seed):
    return [f"item-{group}-{index}" for index in random.Random(seed).sample(range(BASE_NODE_COUNT), count)]


def generate_base_events():
    events = _create_events(["viewer"], ["anchor"]) + _create_events(["dated-base"], ["dated-item-0"])
    for index in range(RACED_ITEMS.stop):
        events += _create_events([f"viewer-{index}"], ["anchor", f"hideable-{index}"])
    for group in range(GROUP_COUNT):
        for index in range(BASE_NODE_COUNT):
            events += _create_events([f"user-{group}-{index}"], _sample_base_items(group, 8, index))
        # Live traffic follows none of this user's three newest items, so its and their lists change only by version.
        events += _create_events([f"user-{group}-0"], [f"item-{group}-own-{index}" for index in range(3)], 8)
    for index in range(KNOWN_ACTIVE_USER_COUNT):
        events += _create_events([f"known-{index}"], _sample_base_items(index % GROUP_COUNT, 4, index))
    return events


@functools.cache
def get_seen_items():
    """Return the items of each group's first user."""
    user_ids = {f"user-{group}-0" for group in range(GROUP_COUNT)}
    return {event["item_id"] for event in generate_base_events() if event["user_id"] in user_ids}


def get_seller(hideable_item):
    return hideable_item % SELLER_COUNT


def generate_filler_events():
    """Return the 30,000 events from which a build tunes, outside the groups."""
    generator, events = random.Random(0), []
    for user in range(1500):
        item_ids = [f"filler-{user % 10}-{item}" for item in generator.sample(range(60), 20)]
        for event in _create_events([f"filler-{user}"], item_ids):
            events.append(event | {"timestamp": _FIRST_TIMESTAMP - generator.randrange(10**9)})
    return events


def generate_flood_events(batch):
    """Return one user's events on new items. They exceed a ring's partition, so no build can prevent the wrap."""
    return _create_events([f"flood-{batch}"], [f"flood-{batch}-{index}" for index in range(200_000)])


def _find_ring_neighbor(prefix, user_id):
    """Return an ID that starts with `prefix`, and has the slot and the ring partition of `user_id`."""
    mask, user_hash = 0xFF << 56 | 0xF, hash_text(user_id)
    candidates = (f"{prefix}-{number}" for number in itertools.count())
    return next(candidate for candidate in candidates if (hash_text(candidate) ^ user_hash) & mask == 0)


@functools.cache
def get_witnesses(index):
    """The first two users share a ring partition, and the others have random ones. Only even ranks have a history."""
    user_ids = [f"witness-{index}-{rank}" for rank in range(8)]
    return [user_ids[0], _find_ring_neighbor(user_ids[1], user_ids[0]), *user_ids[2:]]


def generate_witness_history(index):
    return _create_events(get_witnesses(index)[::2], [f"witness-item-{index}"])


def generate_witness_events(index):
    return _create_events(get_witnesses(index), [WITNESSED_ITEM], 1)


def generate_wrap_events(user_id):
    """Return 80 kB of ring entries for the partition of `user_id`."""
    item_ids = [f"wrap-item-{number % 40}" for number in range(4000)]
    return _create_events([_find_ring_neighbor(f"wrap-{user_id}", user_id)], item_ids)


def parse_dated_key(key):
    """Return the index of the users, and the timestamp, from "index:timestamp"."""
    return tuple(map(int, key.split(":")))


def get_dated_users(index):
    return [f"dated-user-{index}-{rank}" for rank in range(3)]  # Enough for the trending list.


def generate_dated_events(key):
    """Item 0 is in every graph, so it is a seed at once. The skips, which weigh 0, must cancel no click."""
    index, timestamp = parse_dated_key(key)
    events = _create_events(get_dated_users(index), ["dated-item-0", f"dated-item-{timestamp}"], index)
    return [event | {"timestamp": timestamp, "event_type": name} for name in ("click", "skip") for event in events]


def get_batch_item(batch):
    return f"item-{batch % GROUP_COUNT}-batch-{batch}"


def get_batch_user(batch, index=0):
    return f"user-{batch % GROUP_COUNT}-batch-{batch}-{index}"


def _generate_group_events(batch, user_indexes):
    item_ids = [*_sample_base_items(batch % GROUP_COUNT, 2, batch), get_batch_item(batch)]
    return _create_events([get_batch_user(batch, index) for index in user_indexes], item_ids, batch)


def get_deletable_users(batch):
    """The second user is outside the groups. It has one item of its own, and shares two with `get_peer_user`."""
    return [get_batch_user(batch), f"deletable-user-{batch}"]


def get_peer_user(batch):
    return f"peer-{batch}"


def get_shared_items(batch):
    return [f"shared-{batch}-{index}" for index in range(2)]


def generate_deletable_events(batch):
    """Return the events of `get_deletable_users`. No other user engages with the last event's item."""
    item_ids = [*get_shared_items(batch), f"deletable-item-{batch}"]
    return _generate_group_events(batch, [0]) + _create_events(get_deletable_users(batch)[1:], item_ids, batch)


def generate_batch_events(batch):
    peer_events = _create_events([get_peer_user(batch)], get_shared_items(batch), batch)
    return generate_deletable_events(batch) + _generate_group_events(batch, [1, 2]) + peer_events


def get_active_user(index):
    """Alternate between users that every graph knows and new users."""
    return f"new-{index}" if index % 2 else f"known-{index // 2 % KNOWN_ACTIVE_USER_COUNT}"


def get_live_item(index):
    return f"item-{index // 2 % GROUP_COUNT}-live-{index}"


def get_known_item(index):
    return _sample_base_items(index // 2 % GROUP_COUNT, 1, index)[0]


def generate_live_events(index):
    """Half of the new users engage with a known item first, from which their code can be inferred."""
    known_items = [get_known_item(index)] if index % 4 == 1 else []
    return _create_events([get_active_user(index)], [*known_items, get_live_item(index)], 100 + index)


def _mix_words(state, words):
    for word in words:
        state = state ^ word
        state = (state ^ state >> 30) * 0xBF58476D1CE4E5B9 & _MASK
        state = (state ^ state >> 27) * 0x94D049BB133111EB & _MASK
        state ^= state >> 31
    return state


def hash_text(text):
    data = text.encode()
    words = [int.from_bytes(data[start : start + 8], "little") for start in range(0, len(data), 8)]
    return _mix_words((len(data) + 1) * _GOLDEN_RATIO & _MASK, words)


def _hash_event(user_hash, item_hash, type_hash, timestamp):
    return _mix_words(_GOLDEN_RATIO, [_mix_words(_GOLDEN_RATIO, [user_hash, item_hash]), type_hash, timestamp])


def compute_checksum(events):
    """Return the `event_checksum` of distinct `events`, without using the product's code."""
    hashes = (_hash_event(*(hash_text(event[name]) for name in _TEXT_FIELDS), event["timestamp"]) for event in events)
    return sum(hashes) & _MASK


def _hash_texts(column):
    texts = column.cast("string").combine_chunks()
    sizes = pc.binary_length(texts).to_numpy()
    word_count = -(-int(sizes.max(initial=1)) // 8)
    padded_texts = pc.ascii_rpad(texts, 8 * word_count, "\0").buffers()[2] or b""
    states = (sizes + 1).astype(np.uint64) * _GOLDEN_RATIO
    for index, words in enumerate(
        np.frombuffer(padded_texts, "<u8", word_count * len(texts)).reshape(-1, word_count).T
    ):
        states = np.where(sizes > 8 * index, _mix_words(states, [words]), states)
    return states


def compute_table_checksum(events):
    """Return `compute_checksum` of an Arrow table."""
    timestamps = events["timestamp"].to_numpy().astype(np.uint64)
    return int(_hash_event(*(_hash_texts(events[name]) for name in _TEXT_FIELDS), timestamps).sum())

"""Writes small graphs as serving files, without the builder."""

import random
from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from coengage.config.events import EventsConfig, get_type_mask
from coengage.config.ranking import RankingConfig
from coengage.core.array_file import encode_arrays
from coengage.core.files import describe_file, write_atomically
from coengage.core.ids import get_slots, hash_rows
from coengage.core.manifest import Manifest
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.core.slots import get_shard_slots
from coengage.graph.aggregation import Histories
from coengage.index import encoders
from coengage.index.formats import CODE_COUNT, FORMAT_VERSION, ITEM_IDS, NO_INDEX
from coengage.retrieval.requests import Envelope


@dataclass
class Graph:
    """A graph by external IDs. A list maps IDs to weights."""

    items: list[str]
    histories: dict[str, list[tuple[str, float, int]]]  # user -> (item, weight, timestamp)
    item_lists: dict[str, dict[str, float]] = field(default_factory=dict)
    user_lists: dict[str, dict[str, float]] = field(default_factory=dict)
    cluster_lists: dict[int, dict[str, float]] = field(default_factory=dict)
    popular: dict[str, float] = field(default_factory=dict)
    user_codes: dict[str, list[int]] = field(default_factory=dict)  # Default: cluster 0.
    item_codes: dict[str, int] = field(default_factory=dict)  # Default: none.
    pruned_shares: dict[str, float] = field(default_factory=dict)  # Of item lists.
    cluster_count: int = 6
    branch_count: int = 2
    event_weights: dict[str, float] = field(default_factory=lambda: EventsConfig().weights)


def generate_graph(seed, user_count=60, item_count=700):
    generator = random.Random(seed)
    unusual_ids = ["7", "007", 'a/b?c="d"\\', "Zoë 商品", "tab\t\x00\x1f", "x" * 256, '"' * 256, "y" * 15, "z" * 31]
    items = unusual_ids + [f"item-{number}" for number in range(item_count - len(unusual_ids))]
    users = unusual_ids + [f"user-{number}" for number in range(user_count - len(unusual_ids))]

    def draw_list(ids, lengths):
        scale = generator.uniform(0.01, 10)
        chosen = generator.sample(ids, min(len(ids), generator.choice(lengths)))
        return {node_id: scale * generator.random() ** 3 for node_id in chosen}

    def draw_history():
        timestamp_count = generator.choice([1, 5, 10_000])
        chosen = draw_list(items, [0, 1, 3, 20, 70, 300])
        return [(item, generator.choice([1, 2, 9]), generator.randrange(timestamp_count)) for item in chosen]

    return Graph(
        items=items,
        histories={user: draw_history() for user in users},
        item_lists={item: draw_list(items, [0, 1, 8, 30, 150]) for item in items},
        user_lists={user: draw_list(users, [0, 8]) for user in users},
        cluster_lists={cluster: draw_list(items, [0, 50, 400]) for cluster in range(6)},
        popular=draw_list(items, [item_count]),
        user_codes={user: generator.sample(range(6), generator.randint(1, CODE_COUNT)) for user in users},
        item_codes={item: generator.randrange(6) for item in items if generator.random() < 0.8},
        pruned_shares={item: generator.random() for item in generator.sample(items, item_count // 2)},
    )


def create_catalog_graph():
    """Return a graph in which "reader" engaged with "seed", whose neighbors are item-0 to item-499, best first.

    All users but "outsider" are in cluster 0.
    """
    neighbors = {f"item-{number}": 1 / (10 + number) for number in range(500)}
    popular = {f"popular-{number}": 1 / (10 + number) for number in range(1500)}
    return Graph(
        items=["seed", "other-seed", *neighbors, *popular],
        histories={"reader": [("seed", 1, 0)], "outsider": []} | {f"user-{number}": [] for number in range(100)},
        item_lists={"seed": neighbors, "other-seed": {"item-499": 1, "seed": 0.5}},
        user_lists={"reader": {"user-0": 0.5, "user-1": 0.25}, "user-0": {"reader": 1}},
        popular=popular,
        user_codes={"outsider": [5]},
        item_codes={"seed": 0, "other-seed": 5},
    )


def encode_ids(ids):
    return Rows.from_buffers([node_id.encode() for node_id in ids])


def find_item_indexes(local_engine, item_ids):
    return local_engine.engines[0].shard.find_nodes(ITEM_IDS, encode_ids(item_ids))["index"].tolist()


def _order_ids(ids):
    """Return the IDs in index order, and the first index of each slot."""
    hashes = hash_rows(encode_ids(ids), 0)
    return [ids[row] for row in np.argsort(hashes)], compute_offsets(np.bincount(get_slots(hashes), minlength=256))


def _convert_lists(lists, keys, indexes):
    rows = [sorted(lists.get(key, {}).items(), key=lambda entry: -entry[1]) for key in keys]
    return NeighborLists(
        compute_offsets([len(row) for row in rows]),
        np.array([indexes[node_id] for row in rows for node_id, _ in row], np.uint32),
        np.array([weight for row in rows for _, weight in row], np.float32),
    )


def _convert_histories(rows, item_indexes, event_weights):
    """Each entry is one click."""
    entries = [entry for row in rows for entry in sorted(row, key=lambda entry: -entry[2])]
    return Histories(
        compute_offsets([len(row) for row in rows]),
        np.array([item_indexes[item] for item, _, _ in entries], np.uint32),
        np.array([weight for _, weight, _ in entries], np.float32),
        np.array([timestamp for _, _, timestamp in entries], np.int64),
        np.full(len(entries), get_type_mask("click", event_weights), np.uint8),
    )


def _encode_users(graph, first_index, users, user_indexes, item_indexes, seed_rank_limit):
    histories = _convert_histories([graph.histories[user] for user in users], item_indexes, graph.event_weights)
    codes = [(graph.user_codes.get(user, [0]) + [NO_INDEX] * CODE_COUNT)[:CODE_COUNT] for user in users]
    code_array = np.array(codes, np.uint32).reshape(-1, CODE_COUNT)
    neighbors = _convert_lists(graph.user_lists, users, user_indexes)
    lists = encoders.encode_user_lists(
        first_index, histories, neighbors, max(user_indexes.values(), default=-1) + 1, 1.0, seed_rank_limit
    )
    return encoders.encode_user_ids(first_index, encode_ids(users), code_array) | lists


def write_file(directory, name, arrays):
    chunks = encode_arrays(arrays)
    write_atomically(directory / name, chunks, sync=False)
    return describe_file(name, chunks)


def write_graph(
    graph,
    directory,
    shard_count=1,
    *,
    build_id="build",
    first_index=0,
    **manifest_fields,
):
    """Write `graph` with two parts per shard, and return its manifest. Indexes below `first_index` are unused."""
    items, item_starts = _order_ids(graph.items)
    users, user_starts = _order_ids(list(graph.histories))
    item_indexes, user_indexes = (
        {node_id: index for index, node_id in enumerate(ids, first_index)} for ids in (items, users)
    )
    shard_slots = [get_shard_slots(shard, shard_count) for shard in range(shard_count)]
    boundary_slots = [slots.start for slots in shard_slots] + [256]

    item_count = first_index + len(items)
    seed_rank_limit = RankingConfig.model_validate(manifest_fields.get("ranking", {})).seed_rank_limit
    degrees = Counter(item for history in graph.histories.values() for item, _, _ in history)

    def write(name, arrays):
        return write_file(directory, f"{build_id}/{name}", arrays)

    common = encoders.encode_common(
        user_boundaries=first_index + user_starts[boundary_slots],
        item_boundaries=[first_index, item_count],
        cluster_count=graph.cluster_count,
        branch_count=graph.branch_count,
        popular=_convert_lists({0: graph.popular}, [0], item_indexes),
    )
    cluster_lists = _convert_lists(graph.cluster_lists, range(graph.cluster_count), item_indexes)
    common_files = [
        write("common", common),
        write("clusters", encoders.encode_cluster_lists(0, cluster_lists, item_count)),
    ]
    shard_files = [[] for _ in shard_slots]
    for files, slots in zip(shard_files, shard_slots, strict=True):
        middle_slot = (slots.start + slots.stop) // 2
        for start, stop in ((slots.start, middle_slot), (middle_slot, slots.stop)):
            part_items = items[item_starts[start] : item_starts[stop]]
            part_users = users[user_starts[start] : user_starts[stop]]
            first_item, first_user = first_index + item_starts[start], first_index + user_starts[start]
            codes = np.array([graph.item_codes.get(item, NO_INDEX) for item in part_items], np.uint32)
            counts = np.array([degrees[item] for item in part_items], np.uint32)
            ids = encoders.encode_item_ids(first_item, encode_ids(part_items), codes, counts)
            lists = _convert_lists(graph.item_lists, part_items, item_indexes)
            user_arrays = _encode_users(graph, first_user, part_users, user_indexes, item_indexes, seed_rank_limit)
            shares = np.array([graph.pruned_shares.get(item, 0) for item in part_items], np.float32)
            list_arrays = encoders.encode_item_lists(first_item, lists, item_count, shares)
            common_files += [write(f"item-ids-{start}-{stop}", ids), write(f"item-lists-{start}-{stop}", list_arrays)]
            files.append(write(f"users-{start}-{stop}", user_arrays))
    defaults = {
        "log_offset": 0,
        "cut_time_ms": 0,
        "event_count": sum(map(len, graph.histories.values())),
        "event_checksum": "0",
        "event_weights": graph.event_weights,
        "ranking": RankingConfig(),
    }
    return Manifest(
        serving_format_version=FORMAT_VERSION,
        build_id=build_id,
        user_count=first_index + len(users),
        item_count=first_index + len(items),
        common_files=common_files,
        shard_files=shard_files,
        export_files=[],
        **defaults | manifest_fields,
    )


def recommend_on_shard(engines, shard, requests, envelope=None):
    """Return the Responses of `engines[shard]`, for which the other engines rank their users."""
    groups = engines[shard].group_valid_requests(requests)
    replies = {
        index: engines[group.shard].rank_for_peer(group.message)
        for index, group in enumerate(groups)
        if group.shard != shard
    }
    return engines[shard].collect_responses(groups, replies, envelope or Envelope(0))

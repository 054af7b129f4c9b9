"""Encodes a request's `seed_items` and `exclude_items` as a second profile (profiles.py)."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from coengage.core.ids import hash_rows
from coengage.core.rows import Rows, compute_offsets
from coengage.retrieval.formats import CODE_COUNT, ENTRY, ITEM_IDS, NO_INDEX, ROW_PADDING, compute_seed_levels
from coengage.retrieval.live_lists import HASH_SIZE, LIVE_LIST
from coengage.retrieval.messages import Exchange
from coengage.retrieval.profiles import SEED
from coengage.retrieval.requests import Request
from coengage.retrieval.shard import Shard
from coengage.retrieval.texts import TEXT_HEADER_SIZE, encode_texts

_SEED_LEVEL = compute_seed_levels(1.0)


def encode_request_profiles(shard: Shard, requests: Mapping[int, Request]) -> Exchange[dict[int, bytes]]:
    item_ids = [item_id for request in requests.values() for item_id in (*request.seed_items, *request.exclude_items)]
    ids = Rows.from_buffers(item_ids)
    nodes = yield from shard.find_nodes(ITEM_IDS, ids)
    entries = np.zeros(len(nodes), ENTRY)
    entries["index"] = nodes["index"]
    # NO_INDEX is a live key, so an unknown item's text follows the entries.
    hashed_texts = _encode_hashed_texts(ids, nodes["index"] == NO_INDEX)
    profiles, end = {}, 0
    for row, request in requests.items():
        start, seeds_end = end, end + len(request.seed_items)
        end, first_excluded = seeds_end + len(request.exclude_items), start if request.exclude_seen else seeds_end
        texts = hashed_texts.data[hashed_texts.offsets[first_excluded] : hashed_texts.offsets[end]]
        seen_items = entries[first_excluded:end].tobytes() + texts.tobytes()
        header = np.array((LIVE_LIST.itemsize + len(seen_items), end - first_excluded, False), LIVE_LIST)
        profiles[row] = _encode_seeds(nodes[start:seeds_end]) + header.tobytes() + seen_items + bytes(ROW_PADDING)
    return profiles


def _encode_seeds(nodes: NDArray[np.void]) -> bytes:
    codes = {index: code for index, code in nodes.tolist() if index != NO_INDEX}
    home_cluster = next((code for code in codes.values() if code != NO_INDEX), NO_INDEX)
    header = np.array([home_cluster, *[NO_INDEX] * (CODE_COUNT - 1), len(codes)], np.uint32)
    return header.tobytes() + np.array([(index, _SEED_LEVEL, 0) for index in codes], SEED).tobytes()


def _encode_hashed_texts(ids: Rows, is_new: NDArray[np.bool_]) -> Rows:
    """Return the hashed text of each new ID, and an empty row for the others."""
    text_sizes = TEXT_HEADER_SIZE + np.diff(ids.offsets)
    texts = np.asarray(encode_texts(ids, np.flatnonzero(is_new)))
    hash_positions = np.repeat(compute_offsets(text_sizes[is_new])[:-1], HASH_SIZE)
    data = np.insert(texts, hash_positions, hash_rows(ids, 0)[is_new].astype("<u4").view(np.uint8))
    return Rows(compute_offsets((HASH_SIZE + text_sizes) * is_new), data)

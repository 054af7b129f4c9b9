"""Encodes a request's `seed_items` and `exclude_items` as a second profile (profiles.py)."""

import struct
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from coengage.core.ids import hash_rows
from coengage.core.rows import Rows, compute_offsets
from coengage.index.formats import (
    CODE_COUNT,
    ENTRY,
    ENTRY_SIZE,
    ITEM_IDS,
    NO_INDEX,
    ROW_PADDING,
    compute_seed_levels,
)
from coengage.index.texts import TEXT_HEADER_SIZE, encode_texts
from coengage.retrieval.live_lists import HASH_SIZE, LIVE_LIST_HEADER_SIZE
from coengage.retrieval.messages import Exchange
from coengage.retrieval.profiles import SEED
from coengage.retrieval.requests import Request
from coengage.retrieval.shard import Shard

_SEED_SUFFIX = np.array((0, compute_seed_levels(1.0), 0), SEED).tobytes()[4:]  # What follows the index.
_pack_profile_header = struct.Struct(f"<{CODE_COUNT + 1}I").pack
_pack_list_header = struct.Struct("<ih?").pack  # LIVE_LIST


def encode_request_profiles(shard: Shard, requests: Mapping[int, Request]) -> Exchange[dict[int, bytes]]:
    item_ids = [item_id for request in requests.values() for item_id in (*request.seed_items, *request.exclude_items)]
    ids = Rows.from_buffers(item_ids)
    nodes = yield from shard.find_nodes(ITEM_IDS, ids)
    entries = np.zeros(len(nodes), ENTRY)
    entries["index"] = nodes["index"]
    # NO_INDEX is a live key, so an unknown item's text follows the entries.
    hashed_texts = _encode_hashed_texts(ids, nodes["index"] == NO_INDEX)
    entry_bytes, text_bytes, text_offsets = entries.tobytes(), hashed_texts.data.tobytes(), hashed_texts.offsets.data
    profiles, end, no_seeds = {}, 0, _encode_seeds(nodes[:0])
    for row, request in requests.items():
        start, seeds_end = end, end + len(request.seed_items)
        end, first_excluded = seeds_end + len(request.exclude_items), start if request.exclude_seen else seeds_end
        seen_items = entry_bytes[ENTRY_SIZE * first_excluded : ENTRY_SIZE * end]
        seen_items += text_bytes[text_offsets[first_excluded] : text_offsets[end]]
        header = _pack_list_header(LIVE_LIST_HEADER_SIZE + len(seen_items), end - first_excluded, False)
        seeds = _encode_seeds(nodes[start:seeds_end]) if request.seed_items else no_seeds
        profiles[row] = seeds + header + seen_items + bytes(ROW_PADDING)
    return profiles


def _encode_seeds(nodes: NDArray[np.void]) -> bytes:
    codes = {index: code for index, code in nodes.tolist() if index != NO_INDEX}
    home_cluster = next((code for code in codes.values() if code != NO_INDEX), NO_INDEX)
    header = _pack_profile_header(home_cluster, *[NO_INDEX] * (CODE_COUNT - 1), len(codes))
    return header + b"".join([index.to_bytes(4, "little") + _SEED_SUFFIX for index in codes])


def _encode_hashed_texts(ids: Rows, is_new: NDArray[np.bool_]) -> Rows:
    """Return the hashed text of each new ID, and an empty row for the others."""
    text_sizes = TEXT_HEADER_SIZE + np.diff(ids.offsets)
    texts = np.asarray(encode_texts(ids, np.flatnonzero(is_new)))
    hash_positions = np.repeat(compute_offsets(text_sizes[is_new])[:-1], HASH_SIZE)
    data = np.insert(texts, hash_positions, hash_rows(ids, 0)[is_new].astype("<u4").view(np.uint8))
    return Rows(compute_offsets((HASH_SIZE + text_sizes) * is_new), data)

"""Encodes a request's `seed_items` and `exclude_items` as a second profile (profiles.py)."""

import itertools
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from coengage.core.ids import hash_rows
from coengage.core.rows import Rows
from coengage.retrieval.formats import CODE_COUNT, ENTRY, ITEM_IDS, NO_INDEX, ROW_PADDING, compute_seed_levels
from coengage.retrieval.live_lists import HASH_SIZE, LIVE_LIST
from coengage.retrieval.messages import Exchange
from coengage.retrieval.profiles import SEED
from coengage.retrieval.requests import Request
from coengage.retrieval.shard import Shard
from coengage.retrieval.texts import TEXT_HEADER_SIZE, encode_texts

_SEED_LEVEL = compute_seed_levels(1.0)


def encode_request_profiles(shard: Shard, requests: Mapping[int, Request]) -> Exchange[dict[int, bytes]]:
    item_lists = {row: [*request.seed_items, *request.exclude_items] for row, request in requests.items()}
    nodes = yield from shard.find_nodes(ITEM_IDS, Rows.from_buffers(list(itertools.chain(*item_lists.values()))))
    ends = itertools.accumulate(map(len, item_lists.values()))
    return {
        row: _encode_profile(requests[row], item_ids, nodes[end - len(item_ids) : end])
        for (row, item_ids), end in zip(item_lists.items(), ends, strict=True)
    }


def _encode_profile(request: Request, item_ids: list[bytes], nodes: NDArray[np.void]) -> bytes:
    seed_nodes = [node for node in dict.fromkeys(nodes[: len(request.seed_items)].tolist()) if node[0] != NO_INDEX]
    home_cluster = next((code for _, code in seed_nodes if code != NO_INDEX), NO_INDEX)
    header = np.array([home_cluster, *[NO_INDEX] * (CODE_COUNT - 1), len(seed_nodes)], np.uint32)
    seeds = np.array([(index, _SEED_LEVEL, 0) for index, _ in seed_nodes], SEED)

    # NO_INDEX is a live key, so an unknown item's text follows the entries.
    first_excluded = 0 if request.exclude_seen else len(request.seed_items)
    entries = np.zeros(len(nodes) - first_excluded, ENTRY)
    entries["index"] = nodes["index"][first_excluded:]
    new_rows = first_excluded + np.flatnonzero(entries["index"] == NO_INDEX)
    hashed_texts = _encode_hashed_texts([item_ids[row] for row in new_rows]) if len(new_rows) else b""
    list_header = np.array((LIVE_LIST.itemsize + entries.nbytes + len(hashed_texts), len(entries), False), LIVE_LIST)
    return b"".join(
        [*(array.tobytes() for array in (header, seeds, list_header, entries)), hashed_texts, bytes(ROW_PADDING)]
    )


def _encode_hashed_texts(item_ids: list[bytes]) -> bytes:
    ids = Rows.from_buffers(item_ids)
    hash_bytes = hash_rows(ids, 0).astype("<u4").view(np.uint8)
    text_starts = ids.offsets[:-1] + TEXT_HEADER_SIZE * np.arange(ids.row_count)
    return np.insert(np.asarray(encode_texts(ids)), np.repeat(text_starts, HASH_SIZE), hash_bytes).tobytes()

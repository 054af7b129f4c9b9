"""Requests to each route that returns IDs, and the summary of a response that a history stores."""

import re
import zlib
from typing import NamedTuple

import msgspec

from tests.faults import dataset

RECOMMENDATIONS = "/v1/recommendations"
_HIDEABLE_ID = re.compile(rb'"hideable-(\d+)"')
_DELETABLE_ID = re.compile(rb'"deletable-\w+-(\d+)"')
_DATED_ID = re.compile(rb'"dated-item-(\d+)"')


class Read(NamedTuple):
    path: str
    options: dict  # For aiohttp.


def create_get(path, **parameters):
    return Read(path, {"params": parameters})


def create_post(path, **fields):
    return Read(path, {"json": fields})


def list_u2i2i_reads(user_id):
    """Return the same request on each route that recommends."""
    fields = {"user_id": user_id, "sources": "u2i2i"}
    return [
        *(create(path, **fields) for path in (RECOMMENDATIONS, "/v1/explain") for create in (create_get, create_post)),
        create_post(f"{RECOMMENDATIONS}/batch", user_ids=[user_id], sources="u2i2i"),
    ]


def _list_groups(ids):
    return sorted({int(item.split("-")[1]) if item.startswith("item-") else -1 for item in ids})


def summarize_response(body, expected_item=None):
    """`hideable`, `deletable` and `dated` have the numbers of such IDs in any field of `body`."""
    (body,) = body.get("results", [body])
    summary = {name: body[name] for name in ("version", "stale", "pool_degraded", "cluster") if name in body}
    text, ids = msgspec.json.encode(body), body.get("items", body.get("users", []))
    for name, pattern in (("hideable", _HIDEABLE_ID), ("deletable", _DELETABLE_ID), ("dated", _DATED_ID)):
        summary[name] = sorted(set(map(int, pattern.findall(text))))
    summary["count"] = len({*ids, *body.get("seeds", [])})
    if expected_item:
        score = dict(zip(ids, body["scores"], strict=True)).get(expected_item, -1)
        return summary | {"has_item": score > dataset.MIN_POOL_SCORE, "score": score}
    return summary | {
        "digest": zlib.crc32(" ".join(ids).encode()),
        "set_digest": zlib.crc32(" ".join(sorted(ids)).encode()),
        "groups": _list_groups(ids),
        "u2i2i_groups": _list_groups(
            item for item, mask in zip(ids, body.get("sources", ()), strict=False) if mask & 1
        ),
        "seen_groups": _list_groups(dataset.get_seen_items().intersection(ids)),
    }

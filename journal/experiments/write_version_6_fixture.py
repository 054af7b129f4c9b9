"""Writes tests/retrieval/serving_files_v6. Run it with release 0.5.1, with that directory as the argument.

`model` is a saved Recommender with attributes and a hide. `sharded` has the same graph in 2 shards, with hot lists and
without replicated item IDs.
"""

import json
import random
import shutil
import sys
import tempfile
import uuid
from pathlib import Path

from coengage import Recommender
from coengage.build.local_build import build_locally
from coengage.config import parse_config
from coengage.events.read_options import ReadOptions
from coengage.events.tables import read_event_table
from coengage.retrieval.local_engine import LocalEngine

NOW_MS = 1_800_000_000_000


def generate_ids(generator, prefix, count):
    unusual_ids = ["7", "007", "-3", str(2**64 - 1), 'a"b\\', "Zoë 商品", "x" * 256]
    uuids = [str(uuid.UUID(int=generator.getrandbits(128))) for _ in range(8)]
    ids = [*unusual_ids, *uuids, uuids[0].upper()]
    return ids + [f"{prefix}-{number}" for number in range(count - len(ids))]


def main(directory):
    generator = random.Random(0)
    users, items = generate_ids(generator, "user", 40), generate_ids(generator, "item", 150)
    events = [
        {
            "user_id": user,
            "item_id": item,
            "event_type": generator.choice(["click"] * 8 + ["like", "purchase"]),
            "timestamp": NOW_MS - generator.randrange(1, 86_400) * 1000,
        }
        for number, user in enumerate(users)
        for item in generator.choices(items, k=250 if number == 20 else generator.choice([1, 3, 8, 20]))
    ]
    events.append({"user_id": "user-0", "item_id": "private", "event_type": "click", "timestamp": NOW_MS - 60_000})
    attributes = [{"item_id": item, "category": f"category-{number % 3}"} for number, item in enumerate(items)]
    fitted = Recommender.fit(events, items=attributes, clock=lambda: NOW_MS / 1000, on_progress=None)
    fitted.hide_items("item-1")
    fitted.save(directory / "model")

    def describe(result, name="items"):
        return dict(zip(getattr(result, name), result.scores, strict=True))

    responses = {
        "recommendations": {user: describe(fitted.recommend(user, 20)) for user in users},
        "filtered": describe(fitted.recommend("user-0", 20, filter={"category": ["category-1"]})),
        "similar_items": {item: describe(fitted.get_similar_items(item, 10)) for item in items[:20]},
        "similar_users": {user: describe(fitted.get_similar_users(user, 5), "users") for user in users[:20]},
        "unseen_counts": {user: len(fitted.recommend(user, 1000).items) for user in users},
    }
    settings = parse_config({"serving": {"replicated_memory": "48KiB"}})
    table = read_event_table(events, ReadOptions(), event_types=settings.events.weights)
    with tempfile.TemporaryDirectory() as name:
        manifest = build_locally(table, settings, Path(name), shard_count=2, cut_time_ms=NOW_MS)
        manifest = manifest.model_copy(update={"export_files": [], "models": None})
        for file in manifest.serving_files:
            (directory / "sharded" / file.name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(Path(name) / file.name, directory / "sharded" / file.name)
    (directory / "sharded/manifest.json").write_text(manifest.model_dump_json())
    bodies = LocalEngine(manifest, directory / "sharded").recommend([user.encode() for user in users], NOW_MS)
    responses["sharded"] = {
        user: dict(zip(response["items"][:20], response["scores"], strict=False))
        for user, response in zip(users, map(json.loads, bodies), strict=True)
    }
    (directory / "responses.json").write_text(json.dumps(responses, separators=(",", ":")))


if __name__ == "__main__":
    main(Path(sys.argv[1]))

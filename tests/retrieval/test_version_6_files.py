"""Release 0.5.1 wrote these files and responses, with journal/experiments/write_version_6_fixture.py."""

import json
from pathlib import Path

import pytest

from coengage import Recommender
from coengage.core.manifest import Manifest
from coengage.index.validation import validate_shard
from coengage.migrations.manifests import replicate_item_files
from coengage.retrieval.local_engine import LocalEngine
from tests.support.live_events import NOW_MS

DIRECTORY = Path(__file__).with_name("serving_files_v6")
RESPONSES = json.loads((DIRECTORY / "responses.json").read_text())


def get_scores(ids, scores):
    return pytest.approx(dict(zip(ids, scores, strict=False)), rel=1e-3, abs=3e-6)  # Scales have 11 bits now.


@pytest.mark.parametrize("is_saved_again", [False, True])
def test_saved_model_gives_the_same_responses(tmp_path, is_saved_again):
    recommender = Recommender.load(DIRECTORY / "model", clock=lambda: NOW_MS / 1000)
    if is_saved_again:
        recommender.save(tmp_path)
        recommender = Recommender.load(tmp_path, clock=lambda: NOW_MS / 1000)
    for user_id, expected in RESPONSES["recommendations"].items():
        result = recommender.recommend(user_id, 20)
        assert expected == get_scores(result.items, result.scores)
        assert len(recommender.recommend(user_id, 1000).items) == RESPONSES["unseen_counts"][user_id]
    result = recommender.recommend("user-0", 20, filter={"category": ["category-1"]})
    assert RESPONSES["filtered"] == get_scores(result.items, result.scores)
    for item_id, expected in RESPONSES["similar_items"].items():
        result = recommender.get_similar_items(item_id, 10)
        assert expected == get_scores(result.items, result.scores)
    for user_id, expected in RESPONSES["similar_users"].items():
        result = recommender.get_similar_users(user_id, 5)
        assert expected == get_scores(result.users, result.scores)


def test_version_with_sharded_lists_and_ids_gives_the_same_responses():
    manifest = replicate_item_files(Manifest.model_validate_json((DIRECTORY / "sharded/manifest.json").read_text()))
    for shard in range(manifest.shard_count):
        validate_shard(manifest, shard, DIRECTORY / "sharded")
    engine = LocalEngine(manifest, DIRECTORY / "sharded")
    for user_id, expected in RESPONSES["sharded"].items():
        response = json.loads(engine.recommend([user_id.encode()], NOW_MS)[0])
        assert expected == get_scores(response["items"][:20], response["scores"])

import json

import pytest

from coengage.config.ranking import RankingConfig
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import Request
from tests.support.attribute_reference import create_attributes
from tests.support.live_events import NOW_MS, create_deletions, create_events, create_hides
from tests.support.serving_files import create_catalog_graph, write_graph

RANKING = RankingConfig(popular_weight=0.1, entry_budget=4096, seed_rank_limit=48)


class Deployment:
    """A LocalEngine with string arguments and decoded responses."""

    def __init__(self, engine):
        self.engine = engine

    def recommend(self, user_id="", now_ms=NOW_MS, seed_items=(), exclude_items=(), **options):
        seeds, excluded = ([item_id.encode() for item_id in ids] for ids in (seed_items, exclude_items))
        request = Request(user_id.encode(), seed_items=seeds, exclude_items=excluded, **options)
        return json.loads(self.engine.recommend([request], now_ms)[0])

    def get_items(self, user_id="", **options):
        return self.recommend(user_id, **options)["items"]

    def send_events(self, events, now_ms=NOW_MS, **fields):
        self.engine.apply_events(create_events(events, **{"acknowledged_at": now_ms} | fields), now_ms)

    def set_attributes(self, items):
        self.engine.apply_attributes(create_attributes(items))

    def hide_items(self, item_ids, is_hidden=True):
        self.engine.apply_hides(create_hides(item_ids, is_hidden))

    def delete_users(self, user_ids, offset=None):
        self.engine.apply_deletions(create_deletions(user_ids, offset), NOW_MS)


@pytest.fixture(params=[1, 3], ids=["one-shard", "three-shards"])
def deploy(request, tmp_path):
    def create_deployment(graph=None, engine_options=None, **manifest_fields):
        graph = graph or create_catalog_graph()
        manifest = write_graph(graph, tmp_path, request.param, **{"ranking": RANKING} | manifest_fields)
        return Deployment(LocalEngine(manifest, tmp_path, **engine_options or {}))

    return create_deployment

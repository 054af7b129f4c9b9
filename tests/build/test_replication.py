import pyarrow as pa
import pytest

from coengage.build.local_build import build_locally
from coengage.config import parse_config
from coengage.evaluation.synthetic import Population
from coengage.events.schema import EVENT_SCHEMA
from coengage.index.formats import HOT_LISTS, ITEM_IDS, ITEM_LISTS
from coengage.index.validation import validate_shard
from coengage.retrieval.local_engine import LocalEngine
from tests.support.live_events import NOW_MS


def test_replicated_files_fit_the_budget_and_do_not_change_responses(tmp_path):
    population = Population(3000)
    chunks = (population.generate_chunk(chunk, NOW_MS) for chunk in range(population.chunk_count))
    events = pa.concat_tables(chunk.cast(EVENT_SCHEMA) for chunk in chunks)
    user_ids = [user_id.encode() for user_id in events["user_id"].unique().to_pylist()[:100]]

    def build_graph(budget):
        config, directory = (
            parse_config({"serving": {"replicated_memory": budget}, "ranking": {"tune": False}}),
            tmp_path / str(budget),
        )
        manifest = build_locally(events, config, directory, shard_count=3, cut_time_ms=NOW_MS)
        validate_shard(manifest, 1, directory)
        engine = LocalEngine(manifest, directory)
        replicated = [engine.engines[1].shard.files.is_replicated(table) for table in (ITEM_IDS, ITEM_LISTS, HOT_LISTS)]
        return manifest, replicated, engine.recommend(user_ids, NOW_MS)

    manifest, replicated, expected = build_graph(None)
    assert (manifest.replicated_list_share, replicated) == (1, [True, True, False])
    id_size, list_size, total_size = (
        sum(file.size for file in manifest.common_files if name in file.name) for name in ("item-ids", "item-lists", "")
    )
    for budget, has_item_ids in (total_size - list_size // 2, True), (total_size - list_size - id_size // 2, False):
        manifest, replicated, responses = build_graph(budget)
        assert (manifest.replicated_memory, replicated, responses) == (budget, [has_item_ids, False, True], expected)
        assert sum(file.size for file in manifest.common_files) == pytest.approx(budget, rel=0.05)

"""`replaced_bytes` is what a replay frees, and that replay ends with the same values."""

import random

import pyarrow as pa
import pytest

from coengage.live.writer import LiveWriter
from coengage.retrieval.local_engine import LocalEngine
from tests.retrieval.conftest import Deployment
from tests.support.attribute_reference import create_attributes
from tests.support.serving_files import create_catalog_graph, write_graph

VALUE_COUNTS = {"size": 3, "tag": 400}


def generate_items(generator, max_length=3):
    return {
        f"{generator.choice(['item', 'new'])}-{generator.randrange(40)}": {
            name: generator.sample(range(count), generator.randint(0, max_length))
            for name, count in VALUE_COUNTS.items()
        }
        for _ in range(20)
    }


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("max_length", [1, 3])
def test_replay_frees_the_replaced_bytes_and_keeps_the_last_values(tmp_path, seed, max_length):
    manifest, generator = write_graph(create_catalog_graph(), tmp_path), random.Random(seed)
    served, replayed = LocalEngine(manifest, tmp_path), LocalEngine(manifest, tmp_path)
    upserts = [generate_items(generator, max_length) for _ in range(30)]
    tables = [pa.concat_tables(map(create_attributes, upserts[start : start + 3])) for start in range(0, 30, 3)]
    for table in tables:
        served.apply_attributes(table)
    writer = LiveWriter(replayed.engines[0].shard, {})
    for table in reversed(tables):
        writer.prepare_attributes(table, is_older=True)()

    before, after = (engine.engines[0].shard.live.attributes for engine in (served, replayed))
    tolerance = 0.05 if max_length > 1 else 0  # A set's size depends on the order in which its values were numbered.
    freed_bytes = before.terms.arena.usage.size - after.terms.arena.usage.size
    assert 0 < before.totals.replaced_bytes == pytest.approx(freed_bytes, rel=tolerance)
    assert after.totals.replaced_bytes == 0

    replayed.apply_attributes(create_attributes(later_items := generate_items(generator)))
    last_values = {item_id: values for items in (*upserts, later_items) for item_id, values in items.items()}
    for name, count in VALUE_COUNTS.items():
        for value in range(count):
            expected_ids = {item_id for item_id, values in last_values.items() if value in values[name]}
            assert set(Deployment(replayed).get_items(filter=[f"{name}:{value}".encode()])) == expected_ids

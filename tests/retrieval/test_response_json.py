import ctypes
import json

import numpy as np

from coengage.index.formats import ROW_PADDING
from coengage.retrieval.engine import Engine, RequestGroup
from coengage.retrieval.requests import ALL_SOURCES, Envelope
from coengage.retrieval.scoring.selection import SOURCE_BIT_COUNT
from coengage.retrieval.shard import Shard
from tests.support.serving_files import Graph, write_graph


def test_every_score_and_source_mask_is_written_exactly(tmp_path):
    engine = Engine(Shard(write_graph(Graph(["a"], {}), tmp_path, 2), 0, tmp_path))
    for scores in np.arange(1_000_000).reshape(2, 500, 1000):
        sources = scores % ALL_SOURCES + 1
        columns = np.full(500, 1000), np.zeros(scores.size), (scores << SOURCE_BIT_COUNT | sources).ravel()
        reply = np.concatenate(columns).astype(np.uint32).tobytes() + bytes(ROW_PADDING)
        engine.respond(RequestGroup(1, range(500), b""), Envelope(1), reply)
        responses = [
            json.loads(ctypes.string_at(*vector)) for vector in engine.vectors.values.reshape(-1, 2)[:500].tolist()
        ]
        assert [response["scores"] for response in responses] == (scores / 1e6).tolist()
        assert [response["sources"] for response in responses] == sources.tolist()

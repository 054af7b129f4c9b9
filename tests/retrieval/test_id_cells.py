"""Every ID is found, and returned exactly as given, whichever format its part has."""

import json
import os
import random
import subprocess
import sys
import uuid

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coengage.index import encoded_ids
from coengage.index.formats import ITEM_IDS, NO_INDEX
from coengage.index.id_cells import CellFormat, check_cells, copy_cell_id, encode_cells, get_cell_format, has_id
from coengage.jit.compile import compile_kernel
from coengage.jit.types import Array, Bytes, UInt8
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import Request
from tests.support.live_events import NOW_MS
from tests.support.serving_files import Graph, encode_ids, find_item_indexes, write_graph


def generate_uuid(generator):
    return str(uuid.UUID(int=generator.getrandbits(128)))


# By kind: a generator of IDs, and the size of their cells.
KINDS = {
    "32-bit": (lambda generator: str(generator.getrandbits(32)), 6),
    "63-bit": (lambda generator: str(generator.getrandbits(63)), 10),
    "signed": (lambda generator: str(generator.getrandbits(64) - 2**63), 10),
    "padded": (lambda generator: f"{generator.randrange(10**9):014}", 6),
    "prefixed": (lambda generator: f"https://shop.example/product/{generator.randrange(10**9)}", 6),
    "uuid": (generate_uuid, 16),
    "upper-case-uuid": (lambda generator: generate_uuid(generator).upper(), 16),
    "object-id": (lambda generator: generator.randbytes(12).hex(), 12),
    "text": (lambda generator: "".join(generator.choices("abcdefghijklmnopqrstuvwxyzABC_-", k=11)), 11),
    "both-cases": (lambda generator: generator.choice([str.upper, str.lower])(generate_uuid(generator)), 32),
    "uuids-and-integers": (lambda generator: generate_uuid(generator)[: generator.choice([8, 36])], 36),
    "longest": (lambda generator: generator.randbytes(128).hex(), 128),
}
UNUSUAL_IDS = ["7", "007", "-7", "7\0", "\0", 'a"b\\', "Zoë 商品", "x" * 256, "ffffffff-ffff-ffff-ffff-ffffffffffff"]


def generate_ids(kind, count):
    generator = random.Random(kind)
    return list(dict.fromkeys(KINDS[kind][0](generator) for _ in range(count)))


@compile_kernel(_nrt=False, cache=False)
def read_cell(target: Bytes, cell_format: CellFormat, cell: Bytes, encoded_id: Bytes) -> bool:
    copy_cell_id(target, cell_format, cell)
    return has_id(cell_format, cell, encoded_id)


def check_round_trip(ids):
    table, target = encode_cells(encode_ids(ids)), bytearray(encoded_ids.MAX_ENCODED_SIZE + encoded_ids.COPY_SIZE)
    check_cells("ids", table, len(ids))
    cell_format = get_cell_format(table)
    for row, node_id in enumerate(ids):
        cell = Array(UInt8, table["cells"][cell_format.cell_size * row :])
        for other_id in node_id, ids[row - 1], node_id[:-1] or "0", node_id + "0", node_id + "\0", node_id.swapcase():
            encoded_id = Array(UInt8, encoded_ids.encode_ids(encode_ids([other_id])))
            assert read_cell(Array(UInt8, target), cell_format, cell, encoded_id) == (other_id == node_id)
        assert next(encoded_ids.decode_ids(target, 1)) == node_id


@pytest.mark.parametrize("kind", KINDS)
def test_cells_are_decoded_and_compared(kind):
    check_round_trip(generate_ids(kind, 300) + UNUSUAL_IDS)


@st.composite
def draw_similar_ids(draw):
    text = st.text(draw(st.sampled_from(["01", "0123456789abcdef", "0123456789abcdefg", 'aé"\0'])), max_size=20)
    prefix, infix = draw(st.text(max_size=18)), draw(st.text(max_size=2))
    ids = draw(st.lists(st.builds(lambda *parts: prefix + infix.join(parts), text, text), min_size=1, max_size=40))
    return [node_id or "empty" for node_id in ids]


@settings(max_examples=60)
@given(draw_similar_ids())
def test_cells_of_arbitrary_ids_are_decoded_and_compared(ids):
    check_round_trip(ids)


def test_cells_work_without_a_byte_shuffle_instruction():
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", __file__, "-k", "test_cells_are"]
    environment = os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": "", "NUMBA_BOUNDSCHECK": "1"}
    assert subprocess.run(command, env=environment).returncode == 0


@pytest.mark.parametrize("kind", KINDS)
def test_few_unusual_ids_do_not_widen_the_cells(kind):
    table, expected_size = encode_cells(encode_ids(UNUSUAL_IDS + generate_ids(kind, 10_000))), KINDS[kind][1]
    assert get_cell_format(table).cell_size == expected_size
    assert len(table["cells"]) < 10_000 * (expected_size + 0.2)


@pytest.mark.parametrize("kind", KINDS)
def test_responses_have_the_ids_as_given(tmp_path, kind):
    ids = generate_ids(kind, 900) + UNUSUAL_IDS
    popular = {item_id: 1 / (1 + row) for row, item_id in enumerate(ids)}
    graph = Graph(ids, {node_id: [(node_id, 1, 0)] for node_id in ids}, popular=popular, user_lists={"7": popular})
    engine = LocalEngine(write_graph(graph, tmp_path), tmp_path)
    for user_id in ids[0], *UNUSUAL_IDS:
        response = json.loads(engine.recommend([Request(user_id.encode(), count=1000)], NOW_MS)[0])
        assert sorted(response["items"]) == sorted(set(ids) - {user_id})
    assert sorted(engine.find_similar_users(b"7", 1000).ids) == sorted(ids)
    assert sorted(find_item_indexes(engine, [*ids, "07", ids[0][1:]])) == [*range(len(ids)), NO_INDEX, NO_INDEX]


def test_large_degrees_are_exact(tmp_path):
    degrees = {"none": 0, "small": 4094, "first-large": 4095, "large": 4096, "larger": 5000}
    histories = {
        f"user-{number}": [(item_id, 1, 0) for item_id, degree in degrees.items() if number < degree]
        for number in range(5000)
    }
    engine = LocalEngine(write_graph(Graph(list(degrees), histories), tmp_path), tmp_path)
    shard = engine.engines[0].shard
    indexes = shard.find_nodes(ITEM_IDS, encode_ids(degrees))["index"]
    assert shard.read_degrees(np.array(indexes)).tolist() == list(degrees.values())

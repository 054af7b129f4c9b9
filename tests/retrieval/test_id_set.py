import functools

import numpy as np
import pyarrow as pa
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.ids import hash_ids
from coengage.core.rows import Rows
from coengage.index.texts import encode_texts, get_text_size
from coengage.jit.compile import compile_kernel
from coengage.jit.intrinsics import get_address
from coengage.jit.memory import map_private_memory
from coengage.retrieval.id_set import BUCKET_COUNT, ID_SET_BYTES, contains_id, set_membership


@compile_kernel()
def update_ids(id_set, text, id_count, is_member):
    previous_count = 0
    for _ in range(id_count):
        previous_count += set_membership(id_set, text, is_member)
        text += get_text_size(text)
    return previous_count


@compile_kernel()
def find_members(id_set, text, id_count):
    is_member = np.empty(id_count, np.bool_)
    for index in range(id_count):
        is_member[index] = contains_id(id_set, text)
        text += get_text_size(text)
    return is_member


@functools.cache
def find_colliding_ids():
    """Return the IDs of two buckets that each have at least three."""
    ids = np.array([f"{'x' * (number % 40)}{number}" for number in range(200_000)])
    buckets = (hash_ids(pa.array(ids)) % BUCKET_COUNT).astype(np.int64)
    return ids[np.isin(buckets, np.flatnonzero(np.bincount(buckets) >= 3)[:2])].tolist()


def encode_ids(ids):
    return encode_texts(Rows.from_arrow(pa.array(ids)))


@given(st.lists(st.tuples(st.integers(0, 5), st.booleans()), max_size=20))
def test_id_set_equals_a_python_set(updates):
    memory, ids, expected = np.frombuffer(map_private_memory(ID_SET_BYTES), np.uint8), find_colliding_ids(), set()
    texts = encode_ids(ids)
    for index, is_member in updates:
        text = encode_ids([ids[index]])
        assert update_ids(memory.ctypes.data, get_address(text), 1, is_member) == (ids[index] in expected)
        (expected.add if is_member else expected.discard)(ids[index])
        actual = find_members(memory.ctypes.data, get_address(texts), len(ids))
        assert actual.tolist() == [node_id in expected for node_id in ids]


def test_id_set_keeps_more_ids_than_buckets():
    memory, id_count = np.frombuffer(map_private_memory(ID_SET_BYTES), np.uint8), BUCKET_COUNT + 1000
    texts = encode_ids(pa.array(np.arange(id_count + 1)).cast(pa.string()))
    assert update_ids(memory.ctypes.data, get_address(texts), id_count, True) == 0
    assert np.flatnonzero(~find_members(memory.ctypes.data, get_address(texts), id_count + 1)).tolist() == [id_count]

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.rows import NeighborLists, compute_offsets
from coengage.graph.pagerank import NodeType
from coengage.graph.records import Edges, NodeFeatures, join_records, merge_records

NODE_KEYS = st.builds(lambda node_type, index: node_type << 32 | index, st.sampled_from(NodeType), st.integers(0, 6))


def create_features(node_type, indexes):
    def create_lists(lengths):
        neighbors = np.repeat(indexes + np.uint32(10 * node_type), lengths)
        return NeighborLists(compute_offsets(lengths), neighbors, neighbors.astype(np.float32) / 2)

    is_item = np.full(len(indexes), node_type == NodeType.ITEM)
    return NodeFeatures(is_item, indexes, indexes + 1, create_lists(indexes % 3), create_lists(indexes % 4))


def create_records(pairs):
    sources, targets = np.array(pairs, np.int64).reshape(-1, 2).T
    return join_records(Edges(sources, targets, np.arange(len(pairs), dtype=np.float32)), create_features)


def decode_edges(records):
    def decode_node(row):
        lists = [
            column[offsets[row] : offsets[row + 1]].tolist()
            for offsets, *columns in (records.nodes.item_neighbors, records.nodes.user_neighbors)
            for column in columns
        ]
        return records.nodes.is_item[row], records.nodes.indexes[row], records.nodes.degrees[row], lists

    endpoints = map(decode_node, records.source_rows), map(decode_node, records.target_rows)
    return list(zip(records.edge_types, records.weights, *endpoints, strict=True))


@given(st.lists(st.lists(st.tuples(NODE_KEYS, NODE_KEYS)), min_size=1))
def test_merged_records_have_all_edges_and_each_node_once(pair_batches):
    batches = list(map(create_records, pair_batches))
    merged = merge_records(iter(batches))
    assert decode_edges(merged) == [edge for batch in batches for edge in decode_edges(batch)]
    assert len(merged.nodes.indexes) == len({key for pairs in pair_batches for pair in pairs for key in pair})

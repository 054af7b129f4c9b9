"""Plain references of the graph kernels, and event tables for their tests."""

from itertools import pairwise

import numpy as np
import pyarrow as pa
import scipy.sparse

from coengage.build.memory_source import MemoryEventSource
from coengage.config.events import EventsConfig
from coengage.core.rows import NeighborLists, compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import EVENT_SCHEMA, LOGGED_EVENT_SCHEMA, concatenate_events
from coengage.graph.aggregation import aggregate_events
from coengage.graph.pagerank import CROSS_TYPE_PROBABILITY, NodeType

ACKNOWLEDGED_AT = 2_000_000_000_000
DEFAULT_WEIGHTS = EventsConfig().weights


def create_events(users, items, event_types=None, timestamps=None):
    columns = [
        pa.array(users).cast(pa.string()),
        pa.array(items).cast(pa.string()),
        pa.array(["click"] * len(users) if event_types is None else event_types, pa.string()).dictionary_encode(),
        pa.array(np.zeros(len(users), np.int64) if timestamps is None else timestamps, pa.int64()),
    ]
    return pa.table(columns, schema=EVENT_SCHEMA)


def create_topic_events(user_count, item_count, event_count, topic_count=10, seed=0):
    """Return skewed events in which a user mostly engages with the items of topic `user % topic_count`."""
    generator = np.random.default_rng(seed)
    users = (generator.random(event_count) ** 2 * user_count).astype(np.int64)
    topics = np.where(generator.random(event_count) < 0.9, users, generator.integers(topic_count, size=event_count))
    ranks = (generator.random(event_count) ** 3 * (item_count // topic_count)).astype(np.int64)
    event_types = generator.choice(["click", "like", "purchase"], event_count)
    timestamps = ACKNOWLEDGED_AT - generator.integers(86_400_000, size=event_count)
    return create_events(users, ranks * topic_count + topics % topic_count, event_types, timestamps)


def aggregate_table(events, event_weights=DEFAULT_WEIGHTS):
    tables = MemoryEventSource(events, ACKNOWLEDGED_AT).read_events(range(SLOT_COUNT))
    return aggregate_events(concatenate_events([LOGGED_EVENT_SCHEMA.empty_table(), *tables]), event_weights)


def create_lists(rows):
    """Convert rows of (index, weight) pairs."""
    entries = [entry for row in rows for entry in row]
    return NeighborLists(
        compute_offsets([len(row) for row in rows]),
        np.array([index for index, _ in entries], np.uint32),
        np.array([weight for _, weight in entries], np.float32),
    )


def convert_to_rows(lists):
    entries = list(zip(lists.indexes.tolist(), lists.weights.tolist(), strict=True))
    return [entries[start:end] for start, end in pairwise(lists.offsets)]


def _normalize_rows(matrix):
    sums = matrix.sum(axis=1)
    return scipy.sparse.diags_array(1 / np.where(sums > 0, sums, 1)) @ matrix


def create_transition_matrix(graph):
    """Return the transition probabilities of a TypedGraph, over all users followed by all items."""

    def create_block(sources, targets):
        offsets, indexes, weights = sources.edges[targets.node_type]
        shape = len(sources.indexes), len(targets.indexes)
        share = 1 - CROSS_TYPE_PROBABILITY if sources is targets else CROSS_TYPE_PROBABILITY
        return share * _normalize_rows(scipy.sparse.csr_array((weights.astype(float), indexes, offsets), shape))

    blocks = [[create_block(sources, targets) for targets in graph.nodes] for sources in graph.nodes]
    return _normalize_rows(scipy.sparse.block_array(blocks, format="csr")).tocsr()


def compute_exact_pagerank(transitions, sources, restart_probability):
    """Return one row per source by power iteration, with an error below 1e-4 and the source's own score zeroed."""
    restarts = np.zeros((transitions.shape[0], len(sources)), np.float32)
    restarts[sources, np.arange(len(sources))] = restart_probability
    steps = (transitions.T * (1 - restart_probability)).astype(np.float32)
    scores = restarts
    for _ in range(int(np.log(1e-4) / np.log(1 - restart_probability)) + 1):
        scores = restarts + steps @ scores
    scores[sources, np.arange(len(sources))] = 0
    return scores.T


def measure_captured_mass(exact_scores, listed_nodes):
    """Return the mean exact mass of each source's first 50 `listed_nodes`, relative to that of its exact top 50."""
    pairs = [(scores, nodes) for scores, nodes in zip(exact_scores, listed_nodes, strict=True) if scores.any()]
    return float(np.mean([scores[nodes[:50]].sum() / np.sort(scores)[-50:].sum() for scores, nodes in pairs]))


def measure_pagerank_accuracy(graph, node_type, indexes, exact_scores):
    """Return the captured mass of the user lists, of the item lists, and of both merged by score."""
    user_count = len(graph.nodes[NodeType.USER].indexes)
    sources = graph.select_nodes(node_type, indexes)
    users, items = (convert_to_rows(graph.compute_neighbors(sources, target_type)) for target_type in NodeType)
    merged = [
        sorted(user_row + [(item + user_count, score) for item, score in item_row], key=lambda entry: -entry[1])
        for user_row, item_row in zip(users, items, strict=True)
    ]
    cases = {
        "users": (slice(user_count), users),
        "items": (slice(user_count, None), items),
        "all": (slice(None), merged),
    }
    return {
        name: measure_captured_mass(exact_scores[:, columns], [[node for node, _ in row] for row in rows])
        for name, (columns, rows) in cases.items()
    }

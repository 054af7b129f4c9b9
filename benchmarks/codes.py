"""Compares U2U2I from cluster codes with nearest-neighbor search over the active pool, on the same embeddings.

A synthetic log is built, one pool window of live events is applied, and each method predicts the next window.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import faiss
import numpy as np
import pyarrow as pa
from scipy import sparse

from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.export import add_omitted_files
from coengage.build.local_build import build_locally
from coengage.build.stages.indexes import Nodes
from coengage.build.tables import restore_columns
from coengage.config import parse_config
from coengage.core.array_file import map_arrays
from coengage.core.ranking_metrics import CUTOFFS, ItemLists, find_hits
from coengage.core.rows import NeighborLists, compute_offsets
from coengage.evaluation.metrics import CANDIDATE_COUNT
from coengage.evaluation.synthetic import Population
from coengage.events.schema import add_log_columns
from coengage.events.tables import read_event_table
from coengage.graph.selection import select_top
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import ALL_SOURCES, U2U2I, Request

CUT_TIME_MS = 1_700_000_000_000
WINDOW_MS = 900_000
NOW_MS = CUT_TIME_MS + WINDOW_MS
QUERY_COUNT = 4000
EVENTS_PER_REQUEST = 1.85
NEIGHBOR_COUNTS = 50, 100, 200, 400, 800


class Workload(NamedTuple):
    """The matrices are indexed by the population's user and item numbers."""

    history: pa.Table
    live_events: pa.Table
    pool: sparse.csr_array
    query_users: np.ndarray
    seen: sparse.csr_array  # One row per query.
    relevant: ItemLists


def create_workload(population, live_events_per_user):
    def create_matrix(events):
        pairs = events["user_id"].to_numpy(), events["item_id"].to_numpy()
        return sparse.csr_array((np.ones(len(events), bool), pairs), (population.node_count,) * 2)

    history = pa.concat_tables(population.generate_chunk(chunk, CUT_TIME_MS) for chunk in range(population.chunk_count))
    live_events, next_events = (
        population.generate_live_events(int(live_events_per_user * population.user_count), start_ms, WINDOW_MS, seed)
        for seed, start_ms in enumerate([CUT_TIME_MS, NOW_MS])
    )
    pool = create_matrix(live_events)
    seen = create_matrix(history) + pool
    relevant = create_matrix(next_events) > seen
    users = np.random.default_rng(0).permutation(np.flatnonzero(np.diff(relevant.indptr)))[:QUERY_COUNT]
    users = users[users < population.user_count]  # A new user has no embedding to search with.
    relevant_items = ItemLists(relevant[users].indptr, relevant[users].indices)
    return Workload(history, live_events, pool, users, seen[users], relevant_items)


def measure_recall(workload, candidates):
    hits = find_hits(candidates, workload.relevant)
    return {f"recall@{cutoff}": round(hits.compute_recall(cutoff), 4) for cutoff in CUTOFFS}


def measure_scores(workload, scores):
    scores = scores - scores * workload.seen
    lists = NeighborLists(scores.indptr.astype(np.int64), scores.indices.astype(np.uint32), np.float32(scores.data))
    return measure_recall(workload, ItemLists(*select_top(lists, CANDIDATE_COUNT)[:2]))


def measure_cpu_us(function, operation_count, repeat_count=5):
    seconds = []
    for _ in range(repeat_count):
        start = time.thread_time()
        function()
        seconds.append(time.thread_time() - start)
    return round(1e6 * float(np.median(seconds)) / operation_count, 2)


def measure_popularity(workload):
    events = pa.concat_tables([workload.history, workload.live_events])
    ages_in_hours = (NOW_MS - events["timestamp"].to_numpy()) / 3_600_000
    queries = sparse.csr_array(np.ones((len(workload.query_users), 1)))
    for half_life in (0.25, 2, 24):
        scores = np.bincount(events["item_id"].to_numpy(), np.exp2(-ages_in_hours / half_life), workload.pool.shape[1])
        scores[np.argsort(-scores)[CANDIDATE_COUNT + np.diff(workload.seen.indptr).max() :]] = 0
        yield f"popularity, half-life {half_life} h", measure_scores(workload, queries @ sparse.csr_array(scores[None]))


def read_user_embeddings(manifest, directory):
    """Return the embeddings by user number."""

    def map_table(name):
        return [map_arrays(directory / file.name) for file in manifest.export_files if f"/{name}/" in file.name]

    manifest = add_omitted_files(LocalExecutor(LocalStore(directory, "export"), 4), manifest, ["embeddings"])
    ids = pa.chunked_array(restore_columns(Nodes, arrays).ids.to_arrow() for arrays in map_table("user-nodes"))
    vectors = np.concatenate([arrays["vectors"] for arrays in map_table("user-embeddings")])
    return vectors[np.argsort(ids.cast(pa.string()).cast(pa.int64()))].astype(np.float32)


def measure_neighbor_search(workload, embeddings):
    """Search exactly, and with IVF. The CPU time counts only the search, not the scoring of the neighbors' items."""
    active_users = np.flatnonzero(np.diff(workload.pool.indptr)[: len(embeddings)])
    vectors, queries, pool = embeddings[active_users], embeddings[workload.query_users], workload.pool[active_users]

    def measure_neighbors(similarities, neighbors):
        entries = similarities.clip(0).ravel() ** 2, neighbors.clip(0).ravel()
        offsets = np.arange(len(queries) + 1) * neighbors.shape[1]
        return measure_scores(workload, sparse.csr_array((*entries, offsets), (len(queries), len(vectors))) @ pool)

    faiss.omp_set_num_threads(1)
    similarities, neighbors = faiss.knn(queries, vectors, max(NEIGHBOR_COUNTS), faiss.METRIC_INNER_PRODUCT)
    for count in NEIGHBOR_COUNTS:
        yield f"exact, {count} neighbors", measure_neighbors(similarities[:, :count], neighbors[:, :count])
    index = faiss.index_factory(vectors.shape[1], f"IVF{int(2 * len(vectors) ** 0.5)},Flat", faiss.METRIC_INNER_PRODUCT)
    index.train(vectors)
    index.add(vectors)
    for count, index.nprobe in (100, 1), (200, 1), (200, 2), (400, 2), (400, 4), (400, 8), (800, 4):
        cpu_us = measure_cpu_us(lambda count=count: index.search(queries, count), len(queries))
        result = measure_neighbors(*index.search(queries, count)) | {"cpu_us": cpu_us}
        yield f"IVF{index.nlist} of {index.ntotal} users, {count} neighbors, {index.nprobe} probes", result


def measure_codes(workload, manifest, directory):
    """`cpu_us` is a whole request without JSON. `ingest_cpu_us` applies EVENTS_PER_REQUEST events."""
    engine, live_events = LocalEngine(manifest, directory), read_event_table(workload.live_events)
    engine.engines[0].shard.touch_pages()
    live_events = add_log_columns(live_events, 1, live_events["timestamp"])
    event_cpu_us = measure_cpu_us(lambda: engine.apply_events(live_events, NOW_MS), len(live_events), 1)

    def measure_sources(sources, min_score=0.0):
        requests = [Request(str(user).encode(), CANDIDATE_COUNT, sources) for user in workload.query_users]
        responses = map(json.loads, engine.recommend(requests, NOW_MS))
        rows = [np.array(body["items"], np.int64)[np.array(body["scores"]) >= min_score] for body in responses]
        recall = measure_recall(workload, ItemLists(compute_offsets(list(map(len, rows))), np.concatenate(rows)))
        return recall | {"cpu_us": measure_cpu_us(lambda: engine.rank(requests, NOW_MS), len(requests))}

    yield "fused", measure_sources(ALL_SOURCES) | {"ingest_cpu_us": round(EVENTS_PER_REQUEST * event_cpu_us, 2)}
    yield "fused without U2U2I", measure_sources(ALL_SOURCES & ~U2U2I)
    yield "codes", measure_sources(U2U2I)
    engine.set_ranking(manifest.ranking.model_copy(update={"cluster_weight": 0}))
    yield "codes, live queues only", measure_sources(U2U2I, min_score=1e-6)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--live-events-per-user", type=float, nargs="+", default=[0.5, 10])
    parser.add_argument("--threads", type=int, default=8)
    arguments = parser.parse_args()
    population, manifest = Population(arguments.nodes, arguments.seed), None
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        for rate in arguments.live_events_per_user:
            workload = create_workload(population, rate)
            if manifest is None:
                options = {"thread_count": arguments.threads, "cut_time_ms": CUT_TIME_MS}
                manifest = build_locally(read_event_table(workload.history), parse_config({}), directory, **options)
            for method, result in (
                *measure_codes(workload, manifest, directory),
                *measure_neighbor_search(workload, read_user_embeddings(manifest, directory)),
                *measure_popularity(workload),
            ):
                print(json.dumps({"live_events_per_user": rate, "method": method} | result), flush=True)


if __name__ == "__main__":
    main()

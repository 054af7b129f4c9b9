"""Baselines as rankers for `evaluate_rankers`: ALS and item-kNN from `implicit`, and RP3beta."""

import itertools
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from implicit.als import AlternatingLeastSquares
from implicit.nearest_neighbours import BM25Recommender, CosineRecommender, ItemItemRecommender, NearestNeighboursScorer
from scipy import sparse

from coengage.core.rows import NeighborLists, compute_offsets
from coengage.evaluation.metrics import CANDIDATE_COUNT
from coengage.graph.selection import select_top

THREAD_COUNT = 4


class RP3Beta(ItemItemRecommender):
    """Two-step random walk probabilities to the power `alpha`, divided by the target's degree to the power `beta`."""

    def __init__(self, neighbor_count, alpha, beta):
        super().__init__(neighbor_count)
        self.alpha, self.beta = alpha, beta

    def fit(self, matrix, show_progress):
        user_degrees, item_degrees = matrix.sum(axis=1).A1, matrix.sum(axis=0).A1
        to_items = sparse.diags(user_degrees**-self.alpha) @ matrix @ sparse.diags(item_degrees**-self.beta)
        walks = (sparse.diags(item_degrees**-self.alpha) @ matrix.T @ to_items).tocsr()
        lists = NeighborLists(walks.indptr.astype(np.int64), walks.indices.astype(np.uint32), np.float32(walks.data))
        offsets, indexes, weights = select_top(lists, self.K)
        self.similarity = sparse.csr_matrix((weights, indexes, offsets), walks.shape, dtype=np.float64)
        self.scorer = NearestNeighboursScorer(self.similarity)


def list_knn_models():
    return {
        f"{model.__name__} K={count}": partial(model, K=count, num_threads=THREAD_COUNT)
        for model, count in itertools.product([CosineRecommender, BM25Recommender], [20, 100, 500])
    }


def list_models():
    """Return the constructors of the tuning grid, by name."""
    create_als = partial(AlternatingLeastSquares, iterations=12, random_state=0, num_threads=THREAD_COUNT)
    models = list_knn_models()
    for count, alpha, beta in itertools.product([100, 500], [0.5, 1], [0, 0.3, 0.6]):
        models[f"RP3beta K={count} {alpha=} {beta=}"] = partial(RP3Beta, count, alpha, beta)
    for factors, (alpha, regularization) in itertools.product([64, 256], [(3, 10), (10, 60), (30, 60), (30, 200)]):
        models[f"ALS {factors=} {alpha=} {regularization=}"] = partial(create_als, factors, regularization, alpha)
    return models


class BaselineRanker:
    def __init__(self, name, model, train):
        self._name, self._model, self._events = name, model, train
        self._user_ids, self._item_ids = pc.unique(train["user_id"]), pc.unique(train["item_id"])
        model.fit(self._create_matrix(self._user_ids), show_progress=False)

    def rank_items(self, user_ids):
        users, matrix = pc.index_in(user_ids, self._user_ids).fill_null(0).to_numpy(), self._create_matrix(user_ids)
        items, _ = self._model.recommend(users, matrix, CANDIDATE_COUNT)
        offsets = compute_offsets((items >= 0).sum(axis=1))
        return {self._name: pa.ListArray.from_arrays(offsets, self._item_ids.take(items[items >= 0]))}

    def _create_matrix(self, user_ids):
        columns = pc.index_in(self._events["user_id"], user_ids), pc.index_in(self._events["item_id"], self._item_ids)
        users, items = (column.to_numpy() for column in pa.table(list(columns), ["user", "item"]).drop_null())
        return sparse.csr_matrix((np.ones(len(users)), (users, items)), (len(user_ids), len(self._item_ids))).sign()

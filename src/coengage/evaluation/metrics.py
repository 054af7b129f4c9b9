"""The figures that an evaluation reports for each method."""

import numpy as np
from numpy.typing import NDArray

from coengage.core.ranking_metrics import CUTOFFS, ItemLists, compute_head_share, find_hits
from coengage.core.rows import compute_offsets

CANDIDATE_COUNT = max(CUTOFFS)

Metrics = dict[str, float | None]


def measure_method(candidates: ItemLists, relevant: ItemLists, degrees: NDArray[np.int64]) -> Metrics:
    """`degrees` covers the training items, which precede all others."""
    train_item_count = len(degrees)
    hits = find_hits(candidates, relevant)
    is_new = relevant.items >= train_item_count
    new_hits = find_hits(candidates, ItemLists(compute_offsets(is_new)[relevant.offsets], relevant.items[is_new]))
    candidate_counts = np.bincount(candidates.items, minlength=train_item_count)
    return {
        **{f"recall@{cutoff}": hits.compute_recall(cutoff) for cutoff in CUTOFFS},
        **{f"ndcg@{cutoff}": hits.compute_ndcg(cutoff) for cutoff in CUTOFFS},
        "coverage": float(np.mean(candidate_counts[:train_item_count] > 0)),
        "head_share": compute_head_share(candidates.items, degrees),
        "new_item_recall": new_hits.compute_recall(CANDIDATE_COUNT) if is_new.any() else None,
    }

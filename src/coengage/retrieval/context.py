"""Everything that one engine's kernels need, behind a single address, which keeps their dispatch cheap."""

import numpy as np

from coengage.retrieval.memory import define_struct

CONTEXT = define_struct(
    *("shard_count", "item_count", "tables", "hot_table", "popular", "live_state"),
    # Scratch memory, valid during one kernel call.
    *("lookups", "seed_positions", "accumulator", "outbox", "reply_cursors", "queue_cursors"),
    # Ranking parameters. A share is a source's total score, and `trending` is a live list.
    *("entry_budget", "seed_rank_limit", "rank_weights", "probe_factor", "trending"),
    item_share=np.float64,
    cluster_share=np.float64,
    pool_share=np.float64,
    trending_share=np.float64,
    popular_share=np.float64,
    min_trending_weight=np.float64,
)

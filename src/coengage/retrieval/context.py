"""Everything that one engine's kernels need, behind a single address, which keeps their dispatch cheap."""

import numpy as np

from coengage.jit.memory import define_struct

WEIGHT_FIELDS = ("cluster_weight", "pool_weight", "trending_weight", "popular_weight")
CONTEXT = define_struct(
    *("shard_count", "item_count", "tables", "hot_table", "popular", "live_state"),
    # Scratch memory, valid during one kernel call.
    *("lookups", "drafts", "seed_positions", "accumulator", "outbox", "reply_cursors", "queue_cursors"),
    # Ranking parameters. `head_items` is a bitmap, and `trending` a live list.
    *("entry_budget", "seed_rank_limit", "rank_weights", "probe_factor", "head_items", "trending"),
    **dict.fromkeys([*WEIGHT_FIELDS, "head_limit", "trending_factor", "min_trending_weight"], np.float64),
)

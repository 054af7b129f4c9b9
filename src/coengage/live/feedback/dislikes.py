"""Writes a version's dislikes: those of its files, and then those after its log cut."""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.ids import hash_ids
from coengage.events.type_values import match_event_types
from coengage.index.dislikes import get_item_fingerprints, list_dislikes
from coengage.live.feedback.fingerprints import fill_index
from coengage.live.feedback.list_updates import (
    MAX_EXPIRY_TIME,
    append_entries,
    clear_lists,
    compile_list_updates,
    hash_users,
)
from coengage.live.feedback.state import Feedback
from coengage.retrieval.shard import Shard


def _append_dislikes(feedback: Feedback, user_hashes: NDArray[np.int64], fingerprints: NDArray[np.uint32]) -> int:
    expiry_times = np.full(len(fingerprints), MAX_EXPIRY_TIME, np.uint32)
    return append_entries(feedback.dislikes, user_hashes, fingerprints, expiry_times, may_wrap=False)


def load_feedback(shard: Shard) -> None:
    """Fill the tables that follow from the version's files."""
    feedback = shard.live.feedback
    if feedback.is_used:
        compile_list_updates()
        fill_index(feedback.index, shard.graph.item_ids)
    if shard.feedback_options.dislike_types and feedback.dislikes.end.number == 0:
        for user_hashes, lengths, fingerprints in list_dislikes(shard.files.files):
            _append_dislikes(feedback, user_hashes.view(np.int64).repeat(lengths), fingerprints)


def apply_dislikes(shard: Shard, events: pa.Table) -> bool:
    """Apply those among `events` (LOGGED_EVENT_SCHEMA). Return whether all found room."""
    if not (dislike_types := shard.feedback_options.dislike_types):
        return True
    is_unread = events["offset"].to_numpy() > shard.manifest.log_offset
    rows = events.select(["user_id", "item_id"]).filter(match_event_types(events, dislike_types) & is_unread)
    if not rows:
        return True
    return (
        _append_dislikes(shard.live.feedback, hash_users(rows), get_item_fingerprints(hash_ids(rows["item_id"]))) == 0
    )


def delete_dislikes(shard: Shard, deletions: pa.Table) -> None:
    if shard.feedback_options.dislike_types:
        clear_lists(shard.live.feedback.dislikes, hash_users(deletions))

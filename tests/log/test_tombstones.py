import hashlib
from unittest.mock import patch

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.log.format import tombstones as tombstones_module
from coengage.log.format.records import RecordType, remove_superseded, replace_column
from coengage.log.format.tombstones import Tombstones, create_deletions, erase_user_ids

HASH_KEY = bytes(range(32))
USER_IDS, NUMBERS = st.sampled_from(["7", "007", "é", "x" * 256]), st.integers(1, 5)
COMMON_FIELDS = {"user_id": USER_IDS, "offset": NUMBERS, "acknowledged_at": NUMBERS}
EVENTS = st.fixed_dictionaries(COMMON_FIELDS | {"timestamp": st.integers(-1, 6), "is_legacy": st.booleans()})
DELETIONS = st.fixed_dictionaries(COMMON_FIELDS | {"cutoff_ms": st.just(0) | NUMBERS})


def is_removed(event, deletion):
    is_saved_later = event["offset"] > deletion["offset"] or 0 < deletion["cutoff_ms"] < event["acknowledged_at"]
    is_new = event["is_legacy"] or event["timestamp"] > (deletion["cutoff_ms"] or deletion["acknowledged_at"])
    return event["user_id"] == deletion["user_id"] and not (is_saved_later and is_new)


def create_rows(deletions):
    table = pa.Table.from_pylist(deletions)
    rows = replace_column(create_deletions(table["user_id"], HASH_KEY), "cutoff_ms", table["cutoff_ms"])
    return rows.append_column("offset", table["offset"]).append_column("acknowledged_at", table["acknowledged_at"])


@pytest.mark.parametrize("fingerprint_mask", [0xFFFFFFFF, 1, 0])
@given(events=st.lists(EVENTS, min_size=1), batches=st.lists(st.lists(DELETIONS, min_size=1, max_size=3), max_size=3))
def test_removal_equals_the_reference_even_if_fingerprints_collide(fingerprint_mask, events, batches):
    compute_fingerprints = tombstones_module._compute_fingerprints
    others = [{"user_id": f"other-{index}", "offset": 9, "acknowledged_at": 9, "cutoff_ms": 0} for index in range(50)]
    with patch.object(
        tombstones_module,
        "_compute_fingerprints",
        lambda *arguments: compute_fingerprints(*arguments) & np.uint32(fingerprint_mask),
    ):
        tombstones = Tombstones(HASH_KEY)
        for batch in [others, *batches]:
            tombstones.add_deletions(erase_user_ids(create_rows(batch), 3))
        kept_events = tombstones.remove_deleted(pa.Table.from_pylist(events)).to_pylist()
    deletions = [deletion for batch in batches for deletion in batch]
    assert kept_events == [event for event in events if not any(is_removed(event, deletion) for deletion in deletions)]


def test_stored_hashes_never_change_and_depend_on_the_key():
    [row], [other_row] = (create_deletions(["user-1"], hash_key).to_pylist() for hash_key in (HASH_KEY, b"other"))
    assert row["user_hash"] == hashlib.blake2b(b"user-1", digest_size=16, key=HASH_KEY).digest()
    assert row["fingerprint"] == 3789450404 != other_row["fingerprint"]


def test_repeated_deletion_keeps_the_later_time_after_the_clocks_were_set_back():
    deletions = [
        {"user_id": "user", "offset": offset, "acknowledged_at": time_ms, "cutoff_ms": 0}
        for offset, time_ms in [(2, 100), (1, 200)]
    ]
    [row] = remove_superseded(RecordType.DELETION, create_rows(deletions)).to_pylist()
    assert (row["offset"], row["acknowledged_at"]) == (2, 200)

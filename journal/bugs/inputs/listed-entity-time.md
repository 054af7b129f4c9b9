# An event got its item's creation time

Found by an independent model-run test of the input fixes (inputs1-3).

**Symptom.** `--item-column items.id` read `items.created_at` as the timestamp. The fix of files-9 introduced this.

**Cause.** Every element of a list counted as an event.

**Fix.** A creation time beside a list's `id` is an error that names `--timestamp-column`.

**Cost.** A record with a time or type both in itself and in its list is still refused as ambiguous. 0.5.0 read the record's.

**Test.** tests/events/test_unusual_files.py: `test_creation_time_of_a_listed_entity_needs_an_option`.

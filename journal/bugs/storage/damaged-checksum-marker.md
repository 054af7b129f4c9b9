# A damaged checksum marker left two members in a dispute

**Found by** an independent model-run test of the storage members (members2-2). 0.5.0 served in the same run.

**Symptom.** With one node excluded, a bit flipped in the first byte of a segment's descriptor on a second node. Writes still got 503
when all nodes had run for 150 s.

**Cause.** The comparison's clients require no checksum, so they took the value for one of 0.4.0.

**Fix.** A value without the marker is damaged if its digest matches, or if its header is all zeros.

**Cost.** One hash per read of a value of 0.4.0.

**Test.** `test_damaged_marker_is_not_taken_for_a_value_without_a_checksum`.

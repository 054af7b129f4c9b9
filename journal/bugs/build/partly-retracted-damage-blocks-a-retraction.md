# A partly retracted unreadable segment blocks a retraction's graph

Found by an independent model-run test of builds (graphs8-3).

**Symptom.** A merged segment with 7,000 retracted and 10 other events had no intact copy. After a retraction of 8,000 of the 11,000 other events, every build
failed with `the workers cannot read most rows of the log`, and the retracted events stayed in the responses. Release 0.5.0's manual promises a version
at half of the deadline.

**Cause.** Only [wholly retracted segments](retracted-damage-blocks-a-retraction.md) are left out of the unreadable rows. A descriptor doesn't
say how many of its rows a range covers.

**Fix.** The rows of a damaged segment that a retraction touches count as retracted, unless the graph would then be
[empty](retracted-rows-count-as-readable.md). In an outage they count as before, because waiting restores them.

**Cost.** If the retraction covers few of the segment's rows, the graph lacks the others, with `history_complete: false`. The next new event would
have published the same graph. Interpolating by offsets was rejected: one import's offset can hold nearly all rows of a segment.

**Test.** `test_retraction_does_not_wait_for_the_retracted_rows_of_an_unreadable_merged_segment` in tests/controller/test_unreadable_history.py

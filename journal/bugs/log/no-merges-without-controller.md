# Without a controller, ingest stopped at 200,000 segments

**Found by.** A model-run review of this journal (journal-9).

**Symptom.** It was found by reading: 5 commits a second reach the limit in 11 hours. An existing test shows the refusal
at a lower limit.

**Cause.** Only the leading controller planned merges.

**Fix.** While no controller leads and 2,000 segments are unmerged, the first live storage node runs the same compactor
and collector. Each of its commits requires that the leader's key is absent. It expires and archives nothing.

**Cost.** One etcd read per storage node every 15 s. A log without an archive or retention still has its capacity, which
the status forecasts.

**Test.** tests/log/test_maintenance_progress.py.

**On real processes.** Three storage nodes and three servers ran without a controller, with unchanged thresholds, under single-event
writes. Merges took the segment count below 1,500 from peaks of 2,651, 2,383 and 2,399: with all nodes, with storage-0 killed, and after
its restart. No write failed, and the exports and a later build had all 11,069 events. That was one run of 3 minutes.

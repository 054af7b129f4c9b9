# The deletion locks of many servers starved commits of events

Found by a model-run review of the write path (writes3-2).

**Symptom.** While 12 servers deleted other users without a pause, a live event took up to 2.0 s. With 3 servers, it took up to 0.23 s.

**Cause.** Every new lock rejects a transaction of events, and nothing limited the number of repetitions.

**Fix.** After its second rejection, a commit sets a key in etcd, for which new locks wait. The commit deletes it, and so does a lock
after 0.2 s. No safety condition depends on it. The slowest event then took 0.48 s.

**Cost.** One etcd write per such commit, and up to 0.2 s per lock. The median deletion took 0.39 s instead of 0.26 s, and the median event
0.33 s instead of 0.24 s. The machine was busier in that run: an event alone took 20 ms instead of 13 ms.

**Test.** `test_new_locks_do_not_starve_a_commit_of_events` in tests/log/test_overtaken_deletions.py.

# core1-2: a server that returned from a partition served an erased user without a flag

**Found by** an independent model-run test of the core (core1-2).

**Symptom.** A server was cut off during a deletion, two builds and the deletion's merge. When it reached one storage node again, it named the user
in `/v1/similar-users` with `pool_degraded: false`.

**Cause.** The tailer skipped deletions whose ID was erased, because no retained version needs them. But this server's version was no longer
retained. The same held for events that had been archived meanwhile.

**Fix.** A subscription that meets such a deletion, or a bundle beyond its offset, is obsolete for good. Its version then counts as lagging, so reads
go to another server or get the flag. It still applies hides. Stopping the subscription would have been simpler, but would show newly hidden items.

**Cost.** One read of the whole catalog after a gap of `serving.pool_window`.

**Test.** tests/archive/test_obsolete_subscription.py, and `test_obsolete_version_counts_as_lagging` in tests/server/test_user_removal.py.

# followup-5: events of a type that a rolling restart added were ignored without a flag

**Found by** an independent model-run test of earlier reports' leads (followup-5).

**Symptom.** No server counted such events during the restart, and the server that restarted first still lacked them afterwards.

**Cause.** The user's server skipped a type that its configuration lacked, even if the version had it. After its restart, subscribers continued from
their offsets.

**Fix.** A type of the version always counts. Any other unknown type after the log cut sets `pool_degraded` on that server and its subscribers. After
the restart, the checksums differ, so the subscribers rebuild and the flag ends ([design](../../decisions/live/user-removal.md)). A replayed event of a type that the
build ignored counts as unread. Storing the types in etcd would avoid the flag, but needs a rule for conflicting weights.

**Cost.** The flag lasts until those servers restart, or until the next version. A removed type counts until the next version. See also
[a controller that lacks the type](../build/build-without-new-event-type.md).

**Test.** `test_type_that_a_sender_lacks_sets_the_flag_until_it_has_restarted` and `test_type_of_the_version_counts_on_a_server_that_lacks_it` in
tests/server/test_user_removal.py.

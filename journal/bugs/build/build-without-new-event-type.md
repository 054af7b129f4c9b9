# A graph lacked the events of a new type, without a flag

**Found by** the model that fixed [followup-5](../log/unknown-event-type.md), as a lead. A test of a server's feed reproduced it.

**Symptom.** Servers had a new type and acknowledged its events, but the controller had not restarted yet. Its next graph left them out, and the flag ended.

**Cause.** Only skipped live events set the flag.

**Fix.** A server sets `pool_degraded` for a version whose `ignored_event_counts` has a type that the server weighs above 0. It requests no build,
because the same controller would build the same graph in a loop.

**Cost.** If the controller restarts first to remove a type, its graphs have the flag until the servers have restarted too.

**Test.** `test_type_that_the_build_ignored_sets_the_flag_if_a_server_uses_it` in tests/server/test_user_removal.py.

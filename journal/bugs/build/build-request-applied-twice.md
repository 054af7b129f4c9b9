# An old build request replaced a rollback

**Found by.** An independent model-run test of other tests' leads (followup-2).

**Symptom.** When a paused storage node resumed, `completed_request_id` rose above all IDs that clients had, and the bad graph
returned.

**Cause.** The request was an unconditional, hedged put, whose abandoned copy was a new request.

**Fix.** Build requests, rollbacks and decisions on a held graph always have a write ID, and store conflict markers. A delayed one
follows no later one, except that build requests don't conflict with each other ([write-order.md](../../decisions/log/write-order.md)).

**Cost.** They need the cluster's time, and two more etcd keys each.

**Test.** `test_hedged_copy_of_a_command_changes_nothing` and `test_delayed_build_request_can_follow_another_but_no_rollback` in
tests/log/test_commit_order.py.

# A restart just after etcd's quota alarm applied refused writes

**Found by** a failure of `test_alarm_is_reported_and_ends_once_the_markers_expire` in one of three full runs (quota-1). It didn't
recur in 64 further runs of that test alone.

**Symptom.** After the alarm had ended and all nodes had restarted, one member's database differed from the other two, and no node
served again (quota-2 explains why the majority didn't decide). With a single node, a refused write replaced an acknowledged value.

**Cause.** etcd 3.4.16 advances its stored log position only with a change of a key, but stores the end of an alarm at once. At its
start, it then replays the writes that the alarm had refused, without the alarm. A plain etcd shows it: raise the alarm, delete
a key, send a write, end the alarm, wait for a second, and kill it. Our first guess, that defragmentation changes the hash, was wrong.

**Fix.** After ending the alarm, a node writes the empty key `/cluster/alarm-end` and compacts, which makes every member commit
its database file. It acknowledges nothing until then, and repeats the procedure if it was interrupted.

**Cost.** Two more requests per node and alarm. etcd has no atomic way to do this, so a member can still replay refused writes if it
commits between those requests and is killed before the compaction. Their senders were told that the outcome is unknown, no node
that saw the alarm has acknowledged anything since, and the other members outvote it.

**Test.** `test_restart_after_an_alarm_applies_no_refused_write`, with one node and with three.

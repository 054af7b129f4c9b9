# A second `recover` lowered the version

**Found by** an independent model-run test of recovery (recovery-3).

**Symptom.** After `recover --without storage-0` and version 1,000,004, the other two disks were lost. A recovery from
storage-0 published 1,000,002.

**Cause.** The skip was 1,000,000 times a count of recoveries from the remaining disks, which had never seen the first.

**Fix.** The new number is also at least the cluster's Unix time in microseconds. Only the clocks outlive every disk of a lost
history. Milliseconds would not do: two recoveries within 1,000 s would skip past them.

**Cost.** After a recovery, versions have 16 digits. They fit a 64-bit integer and a JavaScript number. `recover` is refused
while the running storage nodes' clocks have no majority.

**Test.** `tests/cluster/test_repeated_recovery.py`.

# After a cleanup of /tmp, no storage node of `up` could restart

**Found by** an independent model-run design review (review-3).

**Symptom.** systemd-tmpfiles deleted etcd's sockets and their directory. Each restarted node was then excluded and readmitted in
a loop. After two restarts all requests failed, and the status advised `recover`, although no disk was damaged.

**Cause.** `up` created the directory once, in the temporary directory. And any failure of etcd counted as a damaged disk.

**Fix.** The sockets are in the data directory, and each start of etcd creates their directory. A path through `/proc/self/fd`
avoids the limit on a socket path's length. A failure to start the process is no damage, unless it is an I/O error. Nor is an exit
whose fatal message names a lack of space, inodes, descriptors, memory or threads, or a used port. The node retries every second.
A lack of descriptors also no longer makes its log look empty or damaged.

**Cost.** The data directory of `up` must be on a file system with Unix sockets. etcd's output passes through its node.

**Tests.** `tests/cluster/test_etcd_start.py`.

# The forwarding hop in kernels

**Problem.** On 38 servers in 10 shards, request processes took [275 µs per response](../../measurements/cluster/150m-nodes-on-changed-words.md), of which
ranking had 41%. A process had 2,200 requests/s, and forwarded 110 a second to each of nine shards. So even with an interval of 8 ms, a message had 1.5 requests.
Python handled each at both ends, with a timer, a choice of replica, the event loop's TLS and up to two wakeups.

# 150M nodes on pruned local lists

## Questions that one machine can't answer

Release 0.5.1 served 150M nodes on 44 servers with a p99 of 101 ms for routing clients and 3,215 ms for plain ones. Its build
took 442 s and its publication 136 s. One machine holds neither that graph's replicas nor its network traffic.

1. With pruned local lists, do about half as many servers meet 30 and 50 ms at 250,000 requests/s, through a swap by halves?
2. What bounds the build on the same 48 workers, now that transfers have their own threads?
3. How long do a bulk load and a publication take, and is the planner's server memory right?

The steps are in benchmarks/machines/steps.sh.

# 290M nodes: the first attempt

## Questions that one machine can't answer

The [last run](150m-nodes-on-changed-words.md) had 150M nodes, and no publication completed under its load. About 270 core-hours are available,
which pay for some 15 minutes of load at the full size, instead of 30.

1. Do 4.6B events load and build twice on workers with disks of 23 GiB, and does the version fit servers of 24 GiB?
2. Does a swap by halves complete at 250,000 requests/s and 463,000 events/s, and what do clients see during it?
3. What does a response cost on these machines, now that a kernel forwards it?

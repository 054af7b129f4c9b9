# What the fixes of 0.5.1 cost together

Release 0.5.0 (304adf9) and 9a21310 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC vCPUs. The fixes
were not timed one by one, and those after 9a21310 are not included.

    python -m benchmarks.serving --nodes 1000000 --rate 60000 --seconds 5
    python -m benchmarks.ingest --seconds 10

| Figure of each run | 0.5.0 | 9a21310 |
| --- | --- | --- |
| Responses per CPU-second | 11,565; 10,866; 11,171 | 11,189; 10,868; 12,668 |
| Read p99, ms | 11.7; 15.7; 10.7 | 9.0; 10.4; 8.5 |
| Request processes, µs per response | 70.5; 74.7; 73.1 | 68.3; 70.5; 60.6 |
| Main processes, µs per response | 11.8; 12.8; 12.4 | 16.4; 16.8; 14.3 |
| Acknowledgement p50 at 1.4M events/s, ms | 72; 77; 73 | 77; 79; 75 |
| Acknowledgement p99, ms | 170; 171; 194 | 194; 206; 194 |
| Servers' main processes, µs per event | 3.27; 3.31; 3.32 | 3.46; 3.32; 3.48 |

The total cost of a response is unchanged within the runs' spread. The main processes, which apply live events, take a third more by
the medians; the cause was not isolated. The median p99 of an acknowledgement rose by 23 ms. In every run, 100 of 100 sampled responses
equaled the reference, no batch was refused, and the log held every acknowledged event.

The same method with 58fcda5, which has later fixes:

| Figure of each run | 0.5.0 | 58fcda5 |
| --- | --- | --- |
| Responses per CPU-second | 11,184; 11,477; 11,582 | 10,812; 11,383; 10,754 |
| Read p99, ms | 9.8; 10.1; 10.1 | 10.4; 9.5; 9.8 |
| Main processes, µs per response | 12.3; 11.9; 11.8 | 15.5; 14.8; 15.6 |
| Acknowledgement p50 at 1.4M events/s, ms | 74; 75; 75 | 74; 75; 78 |
| Acknowledgement p99, ms | 170; 201; 164 | 164; 186; 296 |

The median of responses per CPU-second is 6% lower, mostly through the main processes.

## The manual's graph of 10M nodes

A first comparison, with d24b6b5, reached serving in only two of three runs each. One build of 0.5.0 failed on an etcd timeout, and
one of d24b6b5 filled the machine's 80 GB disk. At 100,000 requests/s, 0.5.0 gave 16,040 and 15,238 responses per CPU-second, and
d24b6b5 10,752 (1,434 refused) and 13,382. The p99 was 34 and 38 ms against 54 and 36 ms.

**The full disk came from a slower import.** In three alternating runs, `coengage import` of that log took 47, 43 and 39 s with 0.5.0, and
74, 69 and 58 s with e046985. Its cause was not isolated. The first build starts at most 60 s after the first event, so the benchmark's
own build became a second one, and the cluster kept two graphs, as it should. The manual now asks for the disk of that case.

For the next comparison, with 1f7b8fe, `FIRST_BUILD_MAX_DELAY` was 600 in both checkouts, so that each built once:

    python -m benchmarks.serving --rate 5000 --rate 60000 --rate 100000 --rate 130000 --seconds 5
    python -m benchmarks.ingest --seconds 20

| Figure of each run | 0.5.0 | 1f7b8fe |
| --- | --- | --- |
| Responses per CPU-second at 5,000 requests/s | 3,872; 4,271; 4,548 | 3,974; 3,705; 3,302 |
| At 60,000 | 12,489; 13,253; 13,663 | 13,109; 11,897; 11,872 |
| At 100,000 | 14,086; 14,863; 14,508 | 13,827; 13,642; 12,559 |
| Its p99, ms | 38; 36; 43 | 46; 46; 56 |
| Its refused requests | 0; 0; 0 | 51; 0; 63 |
| Its main processes, µs per response | 11.5; 11.4; 11.1 | 15.3; 15.1; 16.7 |
| At 130,000 | 13,717; 14,319; 13,683 | 13,632; 13,224; skipped after the overload at 100,000 |
| Its refused requests | 6,879; 8,255; 7,565 | 7,044; 13,591 |
| Acknowledgement p99 at 1.4M events/s, ms | 196; 177; 180 | 207; 213; 196 |

By the medians, the fixes cost 6% of the responses per CPU-second at 100,000 requests/s, 10% at 60,000 and 13% at 5,000. The p99
of an acknowledgement rose by 15%. Every run equaled the reference in 100 of 100 responses, and lost no event.

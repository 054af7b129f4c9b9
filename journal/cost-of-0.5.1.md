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

# One copy of intermediate files

## Problem

A build wrote 97 bytes per event, twice. The workers' write limit, and not their CPU, set their number in `coengage plan`. Each second copy
also crossed the network, and on 48 virtual machines a byte cost about 9 ns of the workers' own cores.

## Options

Bytes per event of all copies, in the steady-state build of 1M nodes and 51M events. Each row includes the accepted ones above it.

| Option | Bytes | Decision |
| --- | --: | --- |
| Two copies of everything | 192 | |
| Write no embeddings, and only the PageRank entries that later stages read. `export` computes them. | 182 | Built. `lists` became a part of `pagerank`. |
| One copy of the files that die with `sample`, and a restart if one is lost | 168 | No. A slow holder would have no substitute, and a build restarts only twice. |
| **One copy of the shuffles, histories and PageRank lists, and a repetition of their tasks** | **141** | Built |
| One copy of the edges and operands too | 117 | No. A lost edge file would need all earlier stages' files until the end, and an operand's row is read 20 to 50 times. |
| `pagerank` and `encode` in one task | 140 | No. It saves only the users' item neighbors, and all workers would wait for training. |

[An earlier entry](worker-faults.md#losing-both-copies-of-a-file) rejected lineage, because it needed whole stages again. That holds for
deleted inputs. With the inputs kept, a lost worker costs its own tasks of at most three stages, spread over all other workers. Keeping
the reports and their replies until `item-edges` ends takes less space than the second copies did.

## Design

- `SINGLE_COPY_TABLES` lists the files. The executor remembers the task of each, and the pipeline deletes a task's inputs only with its outputs.
- If a holder is unresponsive, or two workers can't read from it, all stages stop starting attempts. The lost files' tasks run again, the
  earliest stage first. The running stages then get the new addresses, and their attempts start again.
- A file's name has its checksum. So a repetition that rounds differently is no substitute, and the build restarts as before.
- **A slow holder** is one for which two workers have waited for 2 s, while it transfers under a fifth of the median worker's peak rate.
  The quarantine can't find it: in a shuffle all tasks wait for it, so its own don't stand out. Waiting alone
  [is no evidence](worker-faults.md#what-failed), because a saturated network always has a slowest link.
- A slow or unreadable holder writes two copies for the rest of the build. At most one worker in eight is treated so.
- A partition's task goes to the worker that ran its last one, where its only copies are.

Narrower columns in the shuffles then gave **130 bytes**, of which 87 exist at once. With 16 events per node it is about 210, because most files follow the nodes.
Three builds of 1M nodes on 4 workers (`experiments/disk_use.py`, one run) peak at 6.3 GB, against 9.4 in an earlier release, and keep 3.4 GB between builds.

## Faults

`benchmarks.build_network`: 1M nodes, and 16 workers with links of 7 to 17 MB/s. Other work loaded the machine, and that decides more than any fault:
faultless builds took 69, 78, 77 and 78 s at load averages of 50 to 72, and 90 and 122 s at 87 and 107. Each figure is one run, with its load average.

| Fault | From | Repeated stages | Seconds, before a slow holder stayed quarantined | Seconds |
| --- | --- | --- | --- | --- |
| A link at a tenth of its rate | `index` | 1 | 83 (61) | 114 (94) |
| The same | `item-edges` | 3 | 85 (61) | 112 (82) |
| The same | `pagerank` | 1 | 83 (59) | 73 (57) |
| A worker that runs a tenth of the time | `index` | 0 or 1 | 74 (50) | 78 (51) |
| The same | `item-edges` | 1 or 2 | 104 (91) | 122 (93) |
| Paused | `item-edges` | 3 | 77 (39) | 91 (73) |
| Paused, or in the last column killed | `encode` | 2 | 71 (30) | 124 (122) |
| Killed | `pagerank` | 1 | 77 (24) | |

No build restarted, and no task failed. A repeated stage took about 0.4 to 2 s. At similar loads a lost worker added at most 20%, within the target of 50%.
**The target of 15% for a slow worker is not shown:** only two runs of the last column had a comparable load, and they added nothing.

**What failed.** At first a slow holder only lost its files. Its short tasks were timely, so the quarantine took it late and released it again, and it kept
receiving copies: 20 to 23% over the faultless build between those runs. At a load average of 146, one faultless build repeated a stage needlessly.

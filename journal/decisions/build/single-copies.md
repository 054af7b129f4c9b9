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

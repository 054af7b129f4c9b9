# The cost of many partitions

## Problem

Three shuffles packed and unpacked one message per pair of partitions in Python, and every row fetch handled each partition's
file separately. 150B events need 8,192 partitions, or 67M pairs.

`python -m benchmarks.build_stages --nodes 500000 --threads 1 --no-tune --partitions N`, in CPU-seconds. It has 8M events, so
nearly all growth is overhead. One run each, on a busy machine.

| Code | 256 | 512 | 1,024 | 4,096 |
| --- | --: | --: | --: | --: |
| Before | 92 | 212 | | About 9,000, extrapolated at 0.54 ms per pair |
| One kernel call packs or unpacks all of a task's messages, and one locates the rows of all files | 53 | | | 449 |
| Also, a stage's tasks share each table's list of files and its prepared addresses | 51 | | 92 | 234 |

The last row is linear: 54 ms per partition up to 1,024, and 46 ms beyond. **Wrong guess:** that building a cache key from the
files' names would cost nothing. With the list comprehensions around it, that was most of PageRank's 165 s at 4,096.

On workers, a request names the files with the same two holders as one group, whose mappings the file service caches. The
Python work of a fetch is then bounded by the square of the worker count, whatever the partition count. We didn't measure that
path at these counts. The service now notices a file that changes in place within a second, instead of at once.

## The target is missed at the sizes that we ran

4,096 partitions should cost at most 1.5 times as much as 256. They cost 4.6 times as much above, and 2.6 times on 4M nodes and
64M events (474 against 184 s). A partition has a fixed cost of 50 to 75 ms: eight tasks, and over 30 files, whose writing is
a quarter of it. Without forcing, 4,096 partitions start at 14B events.

**Wrong guess:** that the ratio reaches 1.5 at about 200M events.

| Run, one each | 256 | 4,096 | Ratio |
| --- | --: | --: | --: |
| 10M nodes and 160M events, 4 threads, on a virtual machine | 776 | 2,018 | 2.6 |
| 1M nodes and 192M events, 1 thread, after the fix below. The machine was busier during the run with 4,096. | 402 | 758 | 1.9 |

The first run showed that `encode` and `records` still cost partitions squared: each partition listed and described all
partitions' files. They took 794 s, against 120 s. A stage's tasks now share those tables. The remaining 87 ms per partition has a
flat profile, in which no function has over 4%. At that cost the ratio is 1.5 at 340M events, which we did not run.

## Not built

A second shuffle level, or a stage that concatenates files, would remove even the kernels' work per pair. But it sends all
shuffled bytes and operands again. We estimated 0.65 µs per event for that, more than the old overhead at full size (0.4).

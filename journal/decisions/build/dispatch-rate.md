# Dispatch and recomputation at 290M nodes

The figures come from the controller's debug log of [one run on 60 workers](../../measurements/cluster/290m-nodes-first-attempt.md), unless they name an experiment.

## Short tasks delay every stage

An attempt's dispatch latency is the time from its start on the controller to its result, less its time on the worker.

| Running stages | Results per second, of all stages | Median dispatch latency, s |
| --- | --: | --: |
| `item-edges` alone | 11 to 16 | 0.1 or less |
| `tune-histories` and `item-edges` | 34 to 54 | 1.9 to 4.5 |
| `tune-excerpt` and `pagerank` | 28 to 35 | 6.0 to 8.1 |

The results of `tune-excerpt` arrived nearly in the order of their starts, whatever their worker, and `pagerank` had about the same latency. So all attempts waited in one queue,
while the executor counted their threads as busy. The 3,584 tasks needed only 889 s of worker threads. Inputs are sent once per stage and worker, so pickling is not the cause.

The queue is probably the stream from the client to the scheduler; we have no profile of it. Each attempt is one `submit`, and Dask handles those one at a time, with two calls
to another thread each. The executor plans on the same event loop after every result, in time proportional to the stage's tasks: 0.2 ms for 224 tasks, 0.8 ms for 1,024 and 4 ms for 3,584.

**Decision.** The excerpt's stages use `run_short_tasks`. At this size `tune-excerpt` has 224 tasks, and `tune-histories` and `tune-ids` have 128 each.
Their steps write the same files as before. By the logged durations, a batch of `tune-excerpt` takes 2.9 s at the median and 16 s at most.

`experiments/dispatch_rate.py` runs 1,024 sleeping tasks of 2 s beside 3,584 of 0.1 s, with the real executor and scheduler and 60 workers on one loaded machine.

| Option | Runs | Long stage, s | Short stage, s | Controller CPU, s | Decision |
| --- | --: | --- | --- | --- | --- |
| A task per step | 3 | 38 to 41 | 31 to 40 | 33 to 36 | |
| **Batches** | 3 | **12 to 14** | **7 to 9** | **7 to 8** | Built |
| 20 ms between a stage's planning rounds | 1 | 23 | 37 | 27 | No. Most of the CPU time remains. |
| Both | 1 | 13 | 6 | 6 | No. It adds little to batches. |

The experiment dispatches about 115 tasks a second, so it doesn't explain all of the run's 30. **The gain on separate machines is not measured.**

`tune-events` keeps its 1,024 tasks. Home workers are kept by task count, so batches could run away from their partitions' files, and the downloaded copies would take disk space.

## Recomputation for slow holders

No worker was lost, but the first build recomputed files four times, and the second for 8 s during `index`. While files are recomputed, no other stage starts an attempt.

| First build, during | Repeated tasks | Pause, s |
| --- | --- | --: |
| `index` | 10 of `aggregate`, 4 of `index` | 4 |
| `pagerank` | 18 of `aggregate` | 11 |
| `pagerank` | 19 of `aggregate` | 8 |
| `encode` | 23 of `aggregate`, 1 of `pagerank` | 10 |

The repeated tasks took 1 to 7 s each. Afterwards the running stages cancel their unfinished attempts, and all threads start at once, which fills the dispatch queue again.
About 196 attempts of `pagerank` finished during the first pause, in a median of 6.5 s, and about 95 during the second, in 8.2 s. Those before the pauses took 6 to 13 s.
So the holders were hardly delaying the stage, and **these recomputations probably cost more than they saved.** The log has no transfer rates, so it can't show what waiting would have cost.

This is unchanged, because a higher threshold would also delay the recovery from [a slow link](single-copies.md#faults), which we didn't measure again.

## Open

- Stages could keep starting attempts while a responsive holder's files are recomputed, and keep their running attempts afterwards.
- A message on the worker's stream could replace `submit`, as it already does for a stage's inputs. `item-lists` also had a latency of over 3 s, for tasks of 0.3 s.
- The excerpt's single tasks are long: `tune-items` took 57 s and `tune-version` 77 s. The latter ended only 11 s before the build's last stage.

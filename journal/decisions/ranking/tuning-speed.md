# Tuning within a 15-second build

**Problem.** A build of 1M events took 6 to 10 s with a cached tuning result, and 45 s when it tuned (8 threads, busy).

The profile, on 1M generated events: the sample 0.6 s, the sample's cluster codes 4.2 s (serial, 3.1 s of it encoder
training), then four rounds of graphs at 1.4 CPU-s and evaluations at 0.3 CPU-s each, then one more graph and nine serial
evaluations for `head_limit`. Only 0.5 to 0.6 s of a graph is the I-I kernel, and 0.08 s of an evaluation the ranking
kernel. Those two are the roofline of an exact trial.

Scores below are differences of the validation objective in percent (log recall). Designs were chosen by those, not by
the test splits. Times are from a busy machine, where the same code varies by a factor of 1.5.

## Cheaper trials

| Change | Its own gain |
| --- | --- |
| Sample and group the engagements once; a trial only reweights the join's operands | 0.2 s per graph |
| Compute lists only for the validation users' items | 13% of the sources on generated data, 7% on gowalla, none on tmall |
| `edge_exponent` is applied after the join, so its values share one | 2 of 11 joins per round |
| Hits from a per-item marker array instead of a hash set | 0.07 to 0.15 s per evaluation became under 0.02 s |
| No `Request` object for a bare user ID; no directory sync for a trial's files | 0.03 s per evaluation, with the GIL held; 0.05 to 0.19 s of waiting per graph |
| A graph is 4 blocks of sources on 4 threads | No CPU; a round has only about 10 graphs for 32 threads |
| The `head_limit` bisection ranks 2,000 users, and no other trial computes a head share | A quarter of the users in 8 evaluations |
| Only the first 50,000 users get codes | With about 800,000 users: 50.7 to 33.3 CPU-s in all, and 11.2 to 2.1 in the serial stage |

The last stage still builds the winner's graph again. Computing a limit in every trial that might win costs more than
that one graph, and the stage now also scores the last round's combined move, which used to be discarded.

**Rejected: a sample of the target items.** Keeping a quarter of the targets, with a quarter of the list lengths, entry
budget and cutoffs, halves a trial. But the few most popular items decide the popularity parameters, and a sample has or
lacks them:

| Score change | All items | Three different quarters |
| --- | --: | --- |
| generated, `popularity_exponent` 0.2 | 8.2 | 2.3, 3.0, 23.2 |
| generated, `user_exponent` 0.75 | -4.5 | -6.5, -7.2, 2.5 |
| gowalla, `popularity_exponent` 0.2 | -0.2 | 0.6, 0.2, 0.2 |

## Codes without training

Trials need cluster lists only to weigh them against the other sources. Four subspace iterations on the U-I matrix give
about the same curve as the trained encoder. Cells are the score at `cluster_weight` 0.05 / 0.15 / 0.3 / 0.6, and seconds.

| | Trained encoder | Subspace iteration |
| --- | --- | --- |
| gowalla | 0.4 / 0.7 / 0.5 / -2.6 in 2.3 s | 0.7 / 1.1 / 1.1 / -1.4 in 0.24 s |
| tmall | -0.1 / -0.2 / -1.9 / -8.6 in 1.5 s | 0.0 / -0.2 / -1.5 / -7.4 in 0.12 s |
| generated | 10.5 / 16.1 / 17.1 / 16.8 in 1.6 s | 11.6 / 16.2 / 16.7 / 16.5 in 0.13 s |
| tiktok | 1.8 / 4.1 / 5.0 / 5.8 in 0.5 s | 1.1 / 3.9 / 3.5 / 1.2 in 0.04 s |

It understates the clusters on sparse tiktok. On the other three, the cluster source alone scored 4 to 21 points better
than with the encoder that the sample used to train, so this may be a good initialization for the real encoder. That
was not tried.

## Fewer trials

Cells are the final score, and in parentheses the joins. "+1" is the evaluation of the last combined move. The small
datasets stand in for large logs whose optimum is far from the defaults.

| Search | gowalla | tmall | generated 1 | generated 2 | deskdrop | tiktok | movielens |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before: 4 rounds, the first two with two steps each way | 0.35 (14) | 4.96 (22) | 7.58 (44) | 7.82 (44) | 16.6 (45) | 108.9 (22) | 3.8 (46) |
| Its first 2 rounds | 0.35 (14) | 4.96 (14) | 7.00 (28) | 6.70 (28) | 14.1 (28) | 105.6 (15) | 2.2 (28) |
| 3+1 rounds of one step | 0.35 (8) | 4.84 (12) | 7.58 (26) | 7.39 (27) | 18.0 (27) | 101.0 (15) | 2.7 (27) |
| **3+1 rounds, and a second step where a parameter just moved** | 0.35 (8) | 4.84 (14) | 7.58 (29) | 7.39 (29) | 19.8 (30) | 108.9 (16) | 2.7 (29) |
| The same with 2+1 rounds | 0.35 (8) | 4.84 (10) | 7.58 (21) | 6.97 (21) | 14.9 (20) | 100.8 (12) | 2.7 (20) |
| 3+1, dropping join parameters that did not move | | | 6.55 (21) | 6.75 (19) | | | |

Never retrying a value that lost 2 points saves a sixth of the joins, but deskdrop falls from 19.8 to 16.6.
Dropping fails because `backward_weight` pays only after other parameters have moved. Single steps can stop on a narrow
ridge that two steps would cross. Logs of up to 300,000 events keep 8 rounds.

## The GIL

With all of the above, `Recommender.fit` on 3 cores took 46, 50 and 54 CPU-s instead of 105, 114 and 119 on generated data,
and 20, 21 and 23 instead of 49, 51 and 53 on gowalla (alternating runs, which include other stages' changes). We
guessed that 32 cores would then need 5 s for tuning. On an idle machine they needed 10.6 to 11.3 s, and 8 cores 10.2 to
10.6 s. The builds took 16.7 to 17.4 s and 15.3 to 16.2 s.

`coengage up` starts two workers, and each kept only about two cores busy. `np.repeat` holds the GIL, and ran three times
over 12M entries per graph. Thousands of short NumPy and kernel calls each had to reacquire it. Now a kernel repeats the
row weights, a graph has 4 blocks instead of 16, an evaluation uses batches of 512 instead of 128, and the first
`edge_exponent` is applied once. Together these took the three rounds from 15.2 to 7.0 s in one process on 11 cores. We did
not time them separately.

## Result

`python -m benchmarks.tuning`, from the request until the version is served, with two workers.

| Log | Cores | Build, s | Tuning, s |
| --- | --- | --- | --- |
| Generated, 1M events | 32, idle machine | 12.8, 13.6, **17.6** | 6.5 to 9.3 |
| The same | 14, busy machine | 13.2, 14.6, **16.0** | 7.0 to 8.7 |
| Generated, another seed | 8, busy machine | 13.5, 14.6, 14.9 | 8.0 to 8.3 |
| gowalla, 810,000 events | 14, busy machine | 9.0, 9.4, 9.8 | 3.3 to 3.5 |

Every median meets 15 s, but two of the nine generated runs do not. In the 17.6 s run, both tuning and the rest were about
40% slower than in the fastest; we don't know why.

Gowalla has no timestamps, and so 6 parameters instead of 11. Tuning generated data still takes about 37 CPU-s, two thirds
of them in kernels. Of the rest of a build, 2 s are serial training and 1 to 2.5 s are polling intervals.

## Quality

Recall@20 / recall@200 on test data, before and after.

| | Before | After | After, with four other seeds of the sample's quantizer |
| --- | --- | --- | --- |
| gowalla | 18.69 / 48.6 | 18.72 / 48.7 | |
| tmall | 15.44 / 40.3 | 15.44 / 40.2 | |
| deskdrop | 30.96 / 68.2 | 30.42 / 67.7 | 31.2 to 31.4 / 68.0 to 68.2 |
| tiktok | 10.02 / 31.8 | 10.07 / 32.0 | 10.0 to 10.1 / 31.8 to 32.0 |
| movielens | 14.23 / 48.5 | 14.83 / 48.8 | 14.7 to 15.1 / 48.1 to 48.8 |
| Replay of generated logs, seeds 11, 12 and 13 | 19.56 / 45.6, 19.42 / 45.8, 19.71 / 45.8 | 19.61 / 45.8, 19.55 / 45.9, 19.86 / 45.8 | |

The shipped seed is the worst of five on deskdrop, and one of the five is below 98% of the baseline's recall@200 on
movielens (48.2). Both datasets have too few users to separate the final candidates, and the seed was not chosen by them.
Deskdrop's loss comes from a last move that gains 0.01 on validation. Requiring 0.1 for every new best ranking gave
31.40 / 68.2 there, but 15.28 / 40.3 on tmall. That only moves test noise around, so it was not kept.

## The replay

The [replay](replay-tuning.md) took a fit of 1M events from 12 s to 40 s, and to 64 s on a busy machine. Times here are from that machine.

| Change | Its own gain |
| --- | --- |
| Encode the replayed events once, and call the kernels without the engine's generators | 22,000 queries: 24.6 s to 4.9 s on four threads |
| The same, and each single-source variant computes only its own trending half-life | 8.0 to 3.0 s |
| Train on a query's targets, its first 20 candidates and a weighted sample of the others, 64 in all | 5.4 to 1.9 s per network. Recall@20 changes by -0.4 to +1.7% on six logs |
| 5 instead of 8 epochs | 4 epochs halve the time, and change recall@20 by -1.0 to +2.3% |
| Run the replay beside the build, which reads none of its results | The build's 4.5 s |

Four threads, each with its own live state, took 4.9 s for 9.0 CPU-s because of the GIL, so we kept one. Half the queries lose 0.2 to 3.4% of recall@20 on five of six logs.
Training varies: one network on kuairand had a recall@20 of 17.6, where ten others had 18.8 to 19.5. We didn't find out why.

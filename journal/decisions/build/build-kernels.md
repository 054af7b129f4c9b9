# The build's kernels: vectors and fused loops, without keyed events

## Problem

A steady-state build took 78% of release 0.5.1's CPU time, and the target is 40%. The three products took 31% of it. The rest was flat:
hundreds of NumPy passes over arrays that leave the cache, 8-byte indexes, and three event columns that usually hold only zeros.
[The measurement](../../measurements/build/steady-state-build.md) has the result by stage.

## Each change by itself

CPU-ns per event of `benchmarks.build_steady`, from profiles of four captured tasks of a stage. The machine had AVX-512, and its load varied
between 20 and 100, which changes a figure by up to half. Each is one run, so only the large ratios count.

| Change | Before | After |
| --- | --: | --: |
| Products decode 16 entries at a time and keep dense sums. The top entries come from a threshold search and the requests' bitonic sort | 979 | 630 |
| The first threshold adapts, and slots are prefetched (I-I, per term) | 10.4 | 9.3 |
| Heavy terms are selected through a bitmap in registers (I-I, per term) | 11.7 | 10.9 |
| `sample_users` is one kernel, and an item's features and an engagement are each one record. The whole stage | 335 | 222 |
| One kernel groups the engagements on the items' side | 87 | 71 |
| `merge`: zero columns take no memory, selections copy runs, and levels are computed in a vectorized loop | 324 | 185 |
| `aggregate`: the same, one kernel for the fold, and one record for an item's sums | 415 | 351 |
| Bit packing moves 16 values at a time, in the same layout (`sample`) | 32 | 24 |
| Embedding rows are prefetched and summed in registers, and anchors are found by one vector comparison (`train` and `encode`) | 164 | 72 |
| Keys of up to 33 bits are sorted by radix (without AVX-512) | 61 | 32 |
| `exp2`, `log1p` and powers use `exp` and `log` (without AVX-512; `aggregate`, `sample` and `item-edges`) | 92 | 35 |
| New rows are sorted by user and time, and only ties by the other fields (per new row) | 178 | 59 |
| k-means uses the quantizer's own search (seconds for 700 centroids; the errors differ by 0.2%) | 5.9 | 2.1 |

Shuffled weights are rounded to the 8 bits of mantissa that stored lists have anyway, and trending counts to 14. An engagement carries its window instead of
a 32-bit hash. With the fused stages of the same days, one copy of all files fell from 96 to 81 bytes per event.

faiss brought an old OpenBLAS that chose its SSE3 kernels on this CPU. Only a benchmark still imports it.

## Recall

Fused recall@20 and recall@200 of `benchmarks.quality splits`, with tuning, one run each:

| Log | Release 0.5.1 | Commit c9f525c3 |
| --- | --- | --- |
| movielens | 0.1466, 0.4889 | 0.1459, 0.4898 |
| deskdrop | 0.3094, 0.6728 | 0.3133, 0.6796 |
| tiktok | 0.1003, 0.3269 | 0.1007, 0.3274 |
| gowalla | 0.1875, 0.4846 | 0.1886, 0.4878 |
| tmall | 0.1545, 0.4008 | 0.1548, 0.4003 |

Two earlier commits gave recalls@200 within 1.2% of these. The clusters' recall@200 alone depends on the seed. Over five seeds without tuning, it was 0.139 to 0.146 before and 0.140 to 0.151 after on tiktok,
and 0.295 to 0.299 before and 0.275 to 0.308 after on deskdrop.

## Keyed events are not built

A prototype stored a 64-bit item key per event, and took 180 ns for `merge`, `aggregate` and the item sums. It had no IDs. They would need a second stored structure
in the item partitions, which separates colliding hashes, forgets IDs, enters checkpoints and is joined for tuning. Its reports were also per pair, which
doubles their bytes in a graph of this size.

We expected most of its gain from the fused loops, which need no new format, and built those. **That guess was half right:** both stages fell to 37% of 0.5.1,
and the prototype would reach about 15%. The difference is 7% of 0.5.1's build, so it would not reach the target by itself. It is larger on a partition of the
reference load, where most accesses to the vocabulary miss the cache. We did not time such a partition again.

## What failed

- **Gather instructions.** One took 53 cycles for 16 lanes, against 30 for scalar loads. So weights are computed by a polynomial, and tables are permuted.
- **Writing for AVX-512 only.** The machine of the final comparison has AVX2, where a permutation moved one lane at a time. It now has its own instructions.
  NumPy also has no vectorized `exp2`, `log1p` or power there, and its sort takes three times as long.
- **Fused multiply-adds in embeddings.** Two equally weighted items then gave different sums in their two orders, so identical users had different clusters.
- A branch-free insertion of nearest centroids gained 20% with AVX-512, and lost as much with AVX2. The scalar one stays.
- A generic transposition of records, field by field, took a sixth of `sample`. Two fixed kernels replace it, but the time is mostly cache misses.
- Products without pruning: 15.6 ns per I-I term instead of 9.8. Prefetching 128 rows in one loop, so that page walks overlap, gained only 5 to 10%.

## What remains

- A third of a product's time is the wait for rows: with the rows copied in order of use, a term took 7.3 ns instead of 10.9. A quarter of the I-I terms still enter the hash table.
- `_sample_users` and `_fold_events` are scalar, with about 190 and 110 instructions per entry. Vectors would need 32-bit hashes.
- With 46M users, a user's codes take 50 µs on a busy core. Half of that is 1.1 MFLOP of matrix products, and half of those search the second interest with the full beam.
- A partition with any future timestamp computes its levels twice. The benchmark has none.
- A first build spends half of `merge` in Arrow's hash table of IDs.
- These kernels compile in 23 s instead of 18.

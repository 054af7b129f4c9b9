# The cost of every read

`python -m benchmarks.read_routes --directory routes` at f55f7c04: two shards, no ingest, 32 closed-loop callers (4 for batches and `explain`), 1 s per figure.
It ran **once** per graph, on 6 and 10 cores of a machine whose other cores ran the scripts below, so differences under a fifth mean nothing.
Figures are CPU-µs per call, on **50,000 / 2,000,000 nodes**. "Server" is the request processes under plain HTTP, and "Ratio" its multiple of the first row. The
other columns are the callers' own CPU. The benchmark checks statuses, and the tests check the answers.

| Request | Server | Ratio | Go | `AsyncClient` | `Client` | `Recommender` |
| --- | --: | --: | --: | --: | --: | --: |
| 200 items | 51 / 39 | 1.0 / 1.0 | 51 / 62 | 117 / 115 | 368 / 392 | 166 / 173 |
| Binary | 54 / 44 | 1.1 / 1.1 | | | | |
| POST | 56 / 39 | 1.1 / 1.0 | | | | |
| `X-Request-ID` | 61 / 48 | 1.2 / 1.2 | | | | |
| Up to 9 of 20 other headers | 60 / 38 | 1.2 / 1.0 | | | | |
| `Connection: close` | 514 / 472 | 10.1 / 12.1 | | | | |
| `count=20` | 48 / 36 | 0.9 / 0.9 | 46 / 35 | 136 / 99 | 368 / 384 | 165 / 127 |
| `count=1000` | 105 / 71 | 2.1 / 1.8 | 112 / 110 | 247 / 232 | 597 / 533 | 333 / 279 |
| An unknown user | 26 / 24 | 0.5 / 0.6 | 47 / 43 | 123 / 123 | 483 / 376 | 132 / 134 |
| `sources=u2i2i` | 34 / 22 | 0.7 / 0.6 | 53 / 43 | 125 / 128 | 432 / 406 | 156 / 170 |
| `exclude_seen=false` | 52 / 42 | 1.0 / 1.1 | 58 / 51 | 138 / 118 | 441 / 421 | 179 / 191 |
| A scenario | 48 / 43 | 0.9 / 1.1 | 45 / 47 | 102 / 121 | 364 / 404 | 141 / 149 |
| 5 seed items | 50 / 39 | 1.0 / 1.0 | 62 / 60 | 120 / 137 | 465 / 478 | 180 / 193 |
| 256 seed items | 94 / 112 | 1.9 / 2.9 | 80 / 88 | 155 / 196 | 445 / 424 | 318 / 353 |
| 20 exclusions | 54 / 48 | 1.1 / 1.2 | 61 / 60 | 122 / 154 | 438 / 456 | 180 / 246 |
| 4,096 exclusions | 492 / 931 | 9.6 / 23.8 | 368 / 472 | 663 / 933 | 876 / 1,004 | 1,561 / 1,876 |
| 4,096 unknown IDs of 36 bytes | 2,436 / 2,867 | 47.8 / 73.4 | 822 / 839 | 911 / 1,115 | 1,221 / 1,414 | 2,773 / 2,758 |
| A filter on half of the items | 67 / 76 | 1.3 / 1.9 | 62 / 69 | 148 / 127 | 435 / 529 | 192 / 232 |
| A filter on 1% | 56 / 82 | 1.1 / 2.1 | 61 / 68 | 132 / 132 | 456 / 398 | 190 / 251 |
| Both filters | 95 / 86 | 1.9 / 2.2 | 67 / 69 | 164 / 164 | 437 / 425 | 242 / 296 |
| 20 excluded sellers | 92 / 80 | 1.8 / 2.0 | 67 / 71 | 143 / 236 | 397 / 433 | 297 / 304 |
| 3 per category | 61 / 65 | 1.2 / 1.7 | 54 / 67 | 139 / 143 | 410 / 416 | 193 / 213 |
| A batch of 100 users | 5,657 / 5,329 | 110.9 / 136.4 | 1,618 / 1,675 | 4,303 / 4,748 | 4,407 / 6,179 | 6,309 / 6,014 |
| 20 similar items | 26 / 16 | 0.5 / 0.4 | 28 / 23 | 106 / 101 | 393 / 373 | 115 / 108 |
| 200 similar items | 24 / 23 | 0.5 / 0.6 | 34 / 28 | 118 / 101 | 396 / 402 | 132 / 142 |
| The same, filtered | 29 / 24 | 0.6 / 0.6 | 41 / 31 | 117 / 144 | 430 / 450 | 240 / 218 |
| 20 similar users | 976 / 821 | 19.1 / 21.0 | 155 / 139 | 196 / 191 | 441 / 472 | 516 / 415 |
| 200 similar users | 1,010 / 866 | 19.8 / 22.2 | 156 / 124 | 258 / 203 | 684 / 407 | 547 / 381 |
| `explain` | 3,166 / 1,695 | 62.1 / 43.4 | | 382 / 276 | 566 / 464 | 1,988 / 1,475 |

## The worst ratios

The following figures are from a busy machine and the small graph, with one run each.

**Long exclusion lists.** We expected the cost in Python, which assembles a body that arrives in parts. `perf` gave Python 3%, and two instructions 50%.
An ID that the version lacks was looked up among the new items twice, before and after the ranking, and the fix below removed both from the profile.

| Change | Before | After |
| --- | --: | --: |
| Prefetch those lookups, and repeat them only if an item was added meanwhile: ratio in the server | 48 | 24 |
| Decode JSON strings by words: µs for 4,096 long and short IDs (the other steps varied by a tenth) | 406, 153 | 213, 90 |
| Copy a list into its message at once | 216, 115 | 146, 76 |
| Hash IDs by words: dropped | 590, 394 | 622, 364 |
| Python checks and converts a list at once: µs of `Recommender` (included in the table above) | 8,231 | 5,016 |

After these, 4,096 known IDs had a ratio of 8.6. The large graph was not measured again. What remains is about 90 ns per ID in `find_nodes`, and cache misses on a large graph, so the longest
lists still exceed 10 plain requests. Meeting that needs IDs that the server needn't look up, such as impressions that it has already stored.

**`explain`** took 7,303 µs in `Recommender`, mostly in a loop over every entry of the seeds' lists. With arrays it takes 4,195, with equal
results for 152 requests (included in the table above). It and **similar users** remain in Python, because no page view needs them.

## The scripts that failed on 0.5.1

One run each, on 200,000 nodes and 8 cores, at the same commit.

| Script | Its figure | Limit | 0.5.1 |
| --- | --: | --: | --: |
| Goodput after a pause of 0.3 s, as a share of the requests | 0.99 | 0.8 | 0 |
| The most expensive filter, in plain requests | 8.0 | 10 | 180 |
| Goodput under overload with request IDs, relative to none | 1.01 | 0.85 | 0.47 |
| 20 similar items; a varying `User-Agent`, in plain requests | 0.85; 1.0 | 2 | 32; 3.4 |

In the filters' script, the plain requests' p99 was 424 ms beside the first kind of filter, and 9 and 11 ms beside the others. We did not find the cause.

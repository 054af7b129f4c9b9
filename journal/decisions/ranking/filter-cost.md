# The cost of filters and limits that can't fill a response

**Problem.** Over HTTP, `max_per_value=category:1` with 100 categories cost 160 plain requests, and 1% of such requests overloaded a server. Narrow
intersections cost 18 to 29. The goal was about 10 for any request, with the same answers. **It is met or nearly met for single values and small
lists, and missed for long lists of values, for hundreds of values or dozens of attributes in one request, and for values whose cached lists are cold.**

## Results

`benchmarks.filters`, in multiples of the plain requests that alternate with each style (mostly 11 to 30 µs). Each column is one run on a machine with a load of 20 to 70
on 32 cores, where a ratio varied by up to a half between runs. A brand has Zipf frequencies, an item has 1 to 5 of 400 tags and 20 to 60 draws of 200 stores,
and there are 20,000 sellers. "No" is `exclude_filter`.

| Style | 138,000 items: 0.5.1 | Now | 1.38M items: 0.5.1 | Now | Now, µs |
| --- | --: | --: | --: | --: | --: |
| count=1000 | 2.5 | 1.9 | 1.6 | 2.1 | 39 |
| a country | 1.5 | 1.8 | 1.4 | 2.9 | 56 |
| a category | 1.8 | 2.2 | 33 | 2.3 | 28 |
| a store | 34 | 11.4 | 116 | 12.4 | 193 |
| a seller | 3.5 | 3.8 | 3.3 | 4.1 | 52 |
| an unknown category | 16.9 | 2.7 | 23 | 2.6 | 33 |
| category and size | 10.1 | 6.8 | 34 | 12.0 | 228 |
| category, size and color | 15.0 | 7.3 | 46 | 10.7 | 188 |
| 8 categories, a size and a tag | 13.1 | 7.9 | 80 | 17.7 | 350 |
| 20 sellers | 9.1 | 7.3 | 21 | 10.4 | 194 |
| 256 sellers | 39 | 24 | 175 | 53 | 1,077 |
| 100 tags | 13.1 | 7.7 | 10.2 | 8.5 | 152 |
| no 256 sellers | 10.7 | 7.6 | 10.3 | 7.7 | 133 |
| no category | 49 | 11.4 | 50 | 9.7 | 188 |
| no 10 countries | 5.9 | 9.8 | 6.0 | 11.9 | 286 |
| no 256 tags | 24 | 13.8 | 17.7 | 11.1 | 202 |
| no 50 stores | 491 | 85 | 568 | 23 | 396 |
| 3 per category | 2.0 | 1.5 | 2.5 | 1.8 | 34 |
| 1 per category | 119 | 8.7 | 227 | 8.2 | 103 |
| 5 per color | 108 | 8.8 | 632 | 8.2 | 208 |
| 5 per color in a category | 19.1 | 7.2 | 150 | 12.5 | 330 |
| 1 per color in 8 categories | 105 | 12.1 | 810 | 36 | 404 |
| 1 per brand | 129 | 11.9 | 518 | 11.3 | 160 |
| 6 per brand, count=1000 | 134 | 15.8 | 311 | 18.1 | 432 |
| 3 per country | 354 | 11.5 | 508 | 9.0 | 185 |
| 1 per tag | 62 | 13.8 | 53 | 12.6 | 246 |
| 2 per store | 2,271 | 40 | 2,965 | 35 | 650 |
| 1 per value of all | 1,640 | 58 | 1,994 | 56 | 1,225 |

With `--cold` on 1.38M items, no request finds a cached list. A category then took 499 µs, a store 1,313, 20 sellers 336, 256 sellers 2,457, 1 per color in
8 categories 4,778 and 100 tags 5,805. That is up to 300 plain requests in batches, or 90 that are sent singly, as these were.

The changes below were tuned to those styles. Afterwards, [request_limits.py](../../experiments/filters/request_limits.py) tried the documented limits
on 138,000 items, with 30 attributes of 40 values, and 256 draws of 50,000 words per item. Each figure is from 16 requests.

| Style | µs | Plain requests |
| --- | --: | --: |
| 256 seed items and 4,096 excluded ones; with an unfillable limit too | 599; 1,313 | 15; 39 |
| 8 values of each of 30 attributes, required; excluded | 949; 6,369 | 31; 149 |
| 1 per value of 30 attributes | 3,685 | 94 |
| 256 words, required; excluded | 4,416; 1,560 | 211; 70 |
| 1 per word; 900 per word with `count=1000` | 8,084; 15,113 | 375; **416** |

Over HTTP on 200,000 nodes, with attributes that were imported after the build, a category and a size cost 5.5 plain requests, 5 per color 6.3, and
1 per category 6.8. With 1% of these, the others' p99 was 11 to 27 ms, and none failed (one run, before the last change below).

## Changes

Each figure is in µs on 138,000 items, from one run before and one after.

| Change | Style | Before | After |
| --- | --- | --: | --: |
| A value that reaches its limit joins the excluded values, so its items leave before they are summed. The fill collects matches from many lists before it stages the exclusions, and scans a copy of the popular items' cells in rank order. | 1 per category | 3,629 | 294 |
| Cells are read in a loop of 17 instructions, and decoded as vectors. My first loop took 5 ns per cell, where the old gather took about 1. | A seller | 220 | 78 to 132 |
| The scan starts at rank 0 instead of 27,104, also checks required values, and selects from a small bitmap instead of gathering. Attributes with lists are checked last. | 1 per category; category and size; 8 categories, a size and a tag | 414; 365; 1,057 | 160; 179; 212 |
| A deeper read drops the entries of the previous one before it filters | An unknown category; a seller | 94; 118 | 49; 52 |
| The copy has a bitmap of an item's first 256 values | 2 per store; no 50 stores | 1,609; 1,965 | 688; 1,185 |

A value's list now scores its items as vectors, and a radix sort replaced the heap sort. Neither was timed alone.

The copy only rejects. One cell belongs to the item's state before or after a concurrent change, so it suffices for that. Matches are checked
against one state of the item only if the writer was active meanwhile, instead of in every block of 16.

## Where the time goes

`perf` on 138,000 items, before the last three changes, in µs:

| Style | Total | Reading cells | The scan | Other parts of the fill | Staging and matching the tiers | The request's values |
| --- | --: | --: | --: | --: | --: | --: |
| A seller | 134 | 70 | | | 36 | 1 |
| 1 per category | 471 | 193 | 106 | 36 | 47 | |
| 2 per store | 3,339 | 455 | 1,241 | 776 | 508 | |
| 256 sellers | 723 | 75 | | | | 112 to find them, and over 250 for their lists |

## The scan by attribute

The scan of the popular items took a quarter to three quarters of the dearest styles, at 24 ns per vector and attribute. It now passes one attribute at a time over 512 items,
selects from a bitmap with one permutation, and starts with the attribute that last rejected the most. Cells are read [in shorter loops](../../measurements/requests/engine-misses.md).
These are µs on 138,000 items, from one simultaneous pair of runs with a load of about 65. A plain request took 31 to 48 µs, and 50 to 100 beside the last five styles.

| Style | Before | After | Plain requests |
| --- | --: | --: | --: |
| category and size; category, size and color | 535; 489 | 237; 254 | 6; 8 |
| 1 per category; 3 per country; 1 per tag | 327; 362; 452 | 304; 316; 436 | 9; 10; 12 |
| A seller; 20 sellers; 256 sellers | 131; 281; 971 | 176; 294; 786 | 4; 9; 22 |
| 2 per store; no 50 stores | 1,273; 1,560 | 1,151; 1,316 | 34; 39 |
| 1 per value of all | 1,972 | 1,005 | 31 |
| 1 per value of 30 attributes | 7,772 | 3,982 | 69 |
| 8 values of each of 30 attributes, excluded | 14,609 | 5,816 | 103 |
| 256 words, required | 10,083 | 9,497 | 175 |
| 1 per word | 18,982 | 16,846 | 259 |
| 900 per word with `count=1000` | 27,150 | 24,489 | **320** |

So the goal is still missed by the same kinds of request. The last row matches 131,040 popular items' sets of about 200 values, which the documented scan limit requires.
Even its 1,000 results take 2 ms to count. Starting with the attribute that had rejected a block's *last* item gained only a quarter on "1 per value of all", because that is rarely the most selective one.

## What stands in the way

- **Lists of values.** An entry's list is a second cache miss: 22 to 35 ns per entry here, against 3 to 4 for a code. The deepest read has 32,768 entries.
- **Many values.** Finding a value took 0.4 µs. Ranking its items needs each item's counter, for up to 131,040 items, unless the list is cached.
  The cache has 8,192 lists, and small ones expire after 150 ms.
- **Many attributes.** Each is a column, so an entry that passes 30 of them takes 30 reads.
- **Large values.** The fill reads the cells of up to 131,040 members at random.

Each could be bounded by reading less, which changes answers. These options were not built:

| Option | Why not |
| --- | --- |
| Stop once every value has reached its limit | An item without the attribute has no limit, so one new item disables it. It doesn't help with skewed values either. |
| Refresh only a budget of cold lists per request | The same request would rank differently a moment later, also in a `Recommender`. |
| Rank only the 16,380 / n most popular items of each of n values | It is deterministic, and the best candidate for a next step. It loses new trends in large values, so it needs a measurement of recall. |
| Bitmaps of the popular items per value | 16 KB per value, which the writer would have to maintain for up to 33M values |

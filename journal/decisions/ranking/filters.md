# Filters

Filtering 1,000 candidates by category afterwards left 20 items in 5% of cases. Filters must be exact while attributes change,
fill a response for a narrow value, and cost nothing when unused. [Columns from the build](../memory/attribute-columns.md) have since replaced the layout,
and [the fill](filter-cost.md) has become cheaper.

## Layout

| Option | Verdict |
| --- | --- |
| One 64-bit word per item, with widths from the schema | One cache miss for any filter. Not built: attributes arrive without a schema, so a new value can force a new layout under readers. |
| One interned record of all of an item's attributes | Not built: nearly every record is distinct, and each stock update leaves garbage. |
| **A 32-bit column per attribute** | Chosen. A cell is a mask of the first 31 values, one value's number, or an interned set. An update is one store. |

Separate columns can tear: an item that goes from (A, DE) to (B, FR) may be read as (A, FR). The writer therefore publishes a counter with the
key that it changes. A filter with several clauses omits that key, and repeats a block of 16 if the counter moved. It never waits for a paused writer.
A request is also repeated if one of its excluded values got its first item meanwhile.

6.9M items with a category, one of 20,000 sellers and half of 20 countries took 12 bytes each in cells, and 7 in values and members.
Generating and loading them took 26 to 31 s. Sets are freed only with their version: above 31 values, each new combination takes 48 bytes or more.

## Lists per value

Complete member lists would take 80 GB for 2B items in 10 countries each. Ranked lists that the writer updates would add work to every event for
every value. So the writer keeps up to 16,380 unordered members per value, and prefers popular ones. An engine ranks them on demand, in about 1.5 ms
for a full value (derived from a run that expired all lists at each step), and caches the best 512 for a time in proportion.

## Ranking

Recall@20 with a filter on the next new item's category: one build on 90% of the log, and 4,000 replayed queries, on which the variants were also chosen.

| Variant | rees46, 718 categories | grocery, 303 |
| --- | --: | --: |
| The category's decayed popularity, with the best of four half-lives | 46.9 | 39.6 |
| Filtering 1,000 candidates afterwards | 60.1 | 24.0 |
| The value's list only as a fill | 64.2 | 38.4 |
| The list as a source, with weight 0.005, 0.03, 0.2 | 64.2, 64.0, 63.8 | 39.9, 39.7, 39.0 |
| 0.005, without deeper reads | 64.2 | 39.6 |
| 0.005, without the fusion network | 63.6 | 39.8 |
| 0.2, with each source normalized again after the filter | 64.2 | 38.2 |
| 0.03, with shorter half-lives | 63.8 | 38.9 |

The weight is 0.01. The goal of 1.1 times the better baseline is missed, at 1.06 and 1.01 with the final code (`experiments/filters/category_recall.py`).
On coarser categories, which no choice used, it is 1.02 (rees46, 61.6 against 60.5) and 1.08 (grocery, 9.0 against 8.3). The guess that deeper reads would
close the gap was wrong. Not tried: a network fitted to filtered requests, neighbor lists per category, and the seeds' categories as a feature.

## Speed

CPU-µs in the engine per request: 10M nodes, batches of 8, no network, values that vary per request. Each row is one run on a busy machine.

| Variant | No option | Half | 1% | Both | Without 20 sellers | 3 per category |
| --- | --: | --: | --: | --: | --: | --: |
| Reading deeper until 200 neighbors match | 22.3 | | | 74.5 | 57.0 | 49.4 |
| One read of twice the budget, if under 1/8 of the items match | 25.5 | 36.5 | 38.8 | 58.5 | 54.7 | 53.9 |
| **The same, with a prefetch pass before the gathers** | 24.8 | 32.8 | 33.5 | 53.3 | 43.9 | 53.1 |

Every staged entry's cell is read, which is simpler than filtering in the order of the sums, and halves the summing for a filter that keeps half.
The last column is near a worst case: 200 results need two thirds of all 300 permitted ones.

Over HTTP, with `python -m benchmarks.request_styles --nodes 2000000 --shards 1 --replicas 1` on an overloaded machine, in responses per CPU-second:

| Round | No option | Half | 1% |
| --- | --: | --: | --: |
| 1 | 9,476 | 9,211 | 17,448 |
| 2 | 21,500 | 18,995 | 18,758 |
| 3 | 23,418 | 19,336 | 19,786 |
| 4 | 23,496 | 19,339 | 17,897 |

Once each: both filters 16,450, without 20 sellers 15,073, and 3 per category 14,290. The first 4 s with 100 cold lists had a p99 of 156 ms, and later rounds
16 to 55 ms. Lifetimes have differed by value since then, so that lists don't expire together; that was not measured. Every version still starts with cold lists.

A connection used to keep one request pattern, so alternating filtered and plain requests would have been parsed in Python. It now keeps 12.

# Personalized PageRank

## Problem
Every node needs its top user and item neighbors, with at least 98% of the mass of the exact top 50. Each expanded neighbor is a remote row, so the beam sets the stage's bytes.

## Design
Two hops of deterministic propagation at restart 0.5, as one capped sparse product per pair of node types. A step follows a U-I edge with probability 0.25. The same kernel computes I-I and U-U.

## Beam against Monte Carlo
`python -m journal.experiments.build_pagerank`: 500,000 synthetic nodes with the large budgets, 64 sources of each type. Cells are the captured mass of the user list / the item list / both merged. The setting is (item beam, other beams, edges read per remote row). Times are for item sources, on a busy machine.

| Method | µs per source | User sources | Item sources |
| --- | --- | --- | --- |
| (4, 3, 12) | 3 | 0.994 / 0.966 / 0.998 | 0.958 / 0.990 / 0.998 |
| **(8, 4, 24)** | 7 | 0.996 / 0.980 / 0.998 | 0.984 / 0.995 / 0.998 |
| (12, 4, 24) | 8 | 0.996 / 0.980 / 0.998 | 0.984 / 0.995 / 0.999 |
| (24, 16, 40) | 14 | 1.000 / 0.995 / 0.999 | 0.995 / 0.998 / 0.999 |
| (40, 32, 160) | 26 | 1.000 / 0.998 / 1.000 | 0.998 / 0.999 / 0.999 |
| 200 walks | 251 | - / - / 0.915 | - / - / 0.908 |
| 1,000 walks | 774 | - / - / 0.988 | - / - / 0.986 |
| 5,000 walks | 3,209 | - / - / 0.997 | - / - / 0.998 |

A repeat with the 4-byte operand entries gave the same masses for every beam, and 4 µs for the default against 496 µs for 1,000 walks.

The walks use binary search and no prefetching; a prototype with alias tables took 49 µs for 1,000 walks. Even that loses, and every step of a walk would be a network round.

The first default was (12, 4, 24), with 4 rows on the paths I-U-I and U-I-U. Those paths take two steps of probability 0.25, so they now get 1 row. With the item beam of 8, that reads 9 rows instead of 16 per item list, and its mass falls from 0.996 to 0.995. The two cross-type lists have no margin left. Only the encoder and the export read them.

## Hash partitions against a locality order
`journal/experiments/locality_order.py` counts the bytes that 256 item partitions fetch on 1M synthetic nodes. It approximates the I-I join by the capped I-U edges.

| Order | I-I bytes per item | Largest / median I-I work | PageRank bytes per item |
| --- | --- | --- | --- |
| Hash | 1,903 | 1.06 | 732 |
| By heaviest neighbor | 1,832 | 1.11 | 655 |
| By heaviest neighbor, 4 steps | 1,703 | 1.21 | 545 |

The best order saves 11% and 26%. It needs the I-I edges before it can partition the I-I join, and a further shuffle of every list into hash order for serving, which costs about as much as it saves. Hash partitions stay.

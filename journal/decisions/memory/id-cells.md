# IDs in binary cells

## Problem

Every server holds all item IDs, and the item lists get the memory that they leave. Format 6 stored an ID as text behind a 2-byte length, in a cell of a
multiple of 16 bytes, beside 8 bytes of cluster and degree and 2 of directory. That is 26 bytes for a short ID, 42 for a 64-bit integer and 58 for a UUID:
52 to 116 GB for 2B items. A response reads 200 IDs, so a read must stay one cache miss and a few instructions.

## Design

Each part of a table derives a format from its first 4,096 IDs, which are a random sample because of the hash order:

- A **template** has the bytes that all IDs share at a position: a prefix, leading zeros, a UUID's dashes. They take no room.
- If at most 16 different bytes remain, they form an **alphabet**, and each takes 4 bits. Otherwise each takes a byte.
- An ID that doesn't fit is an **overflow** after the last cell. It costs a second cache miss, which the choice counts as 256 bytes. So a few unusual IDs
  don't widen the cells, and a catalog with two large kinds gets cells that hold both.

Decoding 16 bytes takes one load, two byte shuffles and one store. Nothing is parsed as a number, so `007`, `-7`, upper case and hexadecimal IDs need no rules.
A lookup decodes the cells of its bucket and compares text. A bucket has about one cache line of cells.

An item's cluster and degree share a word of 20 and 12 bits. Degrees from 4,095 are in a sorted side table, because a deletion needs them exact.

## Options

Bytes per item, with cluster, degree and directory. The second column is derived, and the others are measured on 16M IDs.

| IDs | Text cells | One type per kind: uint64, 128 bits or text | **Template and alphabet** |
| --- | --: | --: | --: |
| 10 digits | 26 | 11.5 | **10.4** |
| 64-bit integers | 42 | 11.5 | **14.7** |
| 11 random letters | 26 | 14.5 | **15.8** |
| UUIDs | 58 | 19.5 | **21.0** |

The cells save 10, 22, 5 and 32 bytes, the shared word 4, and the larger buckets 1 to 1.6. A user has 12 more bytes of clusters: 22.4 instead of 34 on the
generated graph.

- **One type per kind** was the first plan. It is 3 bytes smaller for 64-bit integers, or 6 GB at 2B items. But a prototype needed 2 µs to format 200 integers,
  as much as the rest of a response's text, and every other spelling needs a rule or an overflow.
- **3 bytes of cluster and degree** would leave 6 bits for the degree. We estimated that the side table then takes the byte back, and did not build it.
- **Cells that never cross a cache line** would waste 44% for 36 bytes of text. About one read in eight of a 10-byte cell touches a second line of the same
  page, which is prefetched with the first.

## Speed

[id_cell_speed.py](../../experiments/id_cell_speed.py) writes whole responses with 200 uniformly random IDs of 16M, from huge pages. Each figure is a run's
fastest of 40 steps. The variants ran alternately, on a machine with more runnable threads than cores.

| µs per response | Text cells | A pointer per array of the format | **One record per chunk** |
| --- | --- | --- | --- |
| 10 digits | 3.3, 3.3, 2.9 | 2.2, 2.5, 2.7 | 2.3, 2.5, 4.1 |
| 64-bit integers | 2.4, 2.5, 2.3 | 3.0, 3.6, 2.7 | 2.5, 3.7, 2.8 |
| 11 letters | 2.3, 1.9, 1.9 | 2.8, 2.4, 2.6 | 2.2, 2.3, 2.5 |
| UUIDs | 2.6, 2.7, 3.0 | 3.7, 4.9, 5.6 | 3.0, 3.3, 3.9 |

Two earlier runs of the first two variants gave 2.5 and 2.1 against 3.1 and 2.3 for 10 digits, so that row shows no gain. By each variant's best run,
a response takes 0.2 to 0.4 µs longer than with text cells, which is about 1% of a request's 25 to 35 µs. The aim of no loss is missed by that much.
The first variant reloaded five pointers and lengths for each chunk, because the compiler must assume that a store of text can change them.

A lookup in blocks of 64 took 65, 65, 59 and 80 ns at best, against 56, 78, 53 and 114 with text cells.

## Earlier versions

A load decodes the text cells and encodes them again. A server does that [once, on its disk](converted-files.md).

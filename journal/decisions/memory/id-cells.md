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

# Reading and importing events

One pipeline serves `import`, `send_events`, `Recommender.fit` and `evaluate`: a reader per format yields raw columns, and
one converter maps types and timestamps and validates. Figures are from a shared 32-core machine (load average 19 to 36).

## Speed

| Input | Events/s |
| --- | --- |
| One Parquet file: read, validate and encode | 5.8M |
| One CSV file: the same | 3.1M |
| One JSON Lines file, decoded by msgspec | 0.32M to 0.49M; 0.36M for four files at once |
| The same, by Arrow with the previous block's types | 0.73M to 0.94M; 2.0M for four files at once |
| `coengage import` of 32M generated events, to 4 servers and 3 storage nodes | 4.4M (7.3 s, one run) |
| The same to one server | 1.9M (17.0 s, one run) |

Arrow alone can't read JSON IDs: it needs one type per key, and integers above 2^63 don't fit. So msgspec decodes the first
block and any block that Arrow refuses. The expected gain was five times; it was two, plus the released GIL.

Arrow's CSV reader counts no lines, so the `csv` module reads the file again after an error. Arrow also accepts an
unclosed quote in the last column and silently drops the later rows, which a test found. A line break in that column now
triggers one strict scan.

## Ambiguous input

- The unit of a number follows from its size. Refusing small numbers would have refused ordinal timestamps, so they are
  milliseconds, as in HTTP. Text that looks like spreadsheet serial numbers is refused with the option to set.
- Day and month order comes from the first chunk, or is refused. It is never assumed.
- IDs are not normalized: NFD stays NFD, and `7.0` stays `7.0` with a warning. Only delimited text is trimmed.

## HTTP, client and command line

Medians of `python -m benchmarks.features`, in milliseconds:

| Feature | HTTP | Client | Command |
| --- | --- | --- | --- |
| Status | 3.9 | 6.9 | 160 |
| One recommendation | 0.7 | 1.1 | 239 |
| 1,000 recommendations | 74 | 69 | |
| One event | 20 | 25 | 1,344 |
| 100,000 events as dicts | 307 | 210 | |
| 100,000 events as Arrow | 80 | 118 | |
| Hide one item | 22 | 25 | 287 |
| Unhide 10,000 items | 28 | 70 | 410 |

The worst gap was the last row: the client took 726 ms, because it sent 500 IDs per request. It now sends the server's
limit. A one-event import is all module loading, over half of it pandas, which PyArrow imports if it is installed. Blocking
that import through `sys.modules` broke PyArrow, so it stays.

# Reading exports as their tools write them

## Problem

Of 39 real engagement files, release 0.4.0 imported 14 correctly. The worst faults were silent: `created_at` was dropped,
`NULL` became one giant user, `12.0` matched no request, Spark's `\"` merged rows, and HTTP read Unix seconds as 1970.
The plan was to hand the parsing to DuckDB and end with less code. [import.md](import.md) has the earlier design.

## Which parser

CPU seconds to parse 2M rows of five columns on one thread, one run each:

| Format | DuckDB 2.0 | Arrow 27 | Python's `csv` |
| --- | --- | --- | --- |
| CSV | 0.68 | 0.83 | 1.41, without building columns |
| JSON Lines | 0.65 | 1.85 | |

DuckDB was given four of the columns to return, and Arrow all five. DuckDB detects Spark's quoting, but its detection has
silent faults of its own, on files that 0.4.0 read rightly or refused:

| Input | DuckDB's result |
| --- | --- |
| The first quoted value follows 30,000 rows | The quotes become part of the ID |
| A header, one good row and one with an extra column | No rows, and no error |
| Rows of bare separators | One column |
| Mixed line ends; Latin-1 in an unused column | An error |
| JSON IDs 2^64 - 1, -1 and 1.0 | Floats |
| JSON IDs `"2024-1-1"`, an upper-case UUID, or `"a"` beside `1` | A date, a lower-case UUID, `"a"` with its quotes |

DuckDB was then tried with detection off: named text columns, an explicit dialect and `store_rejects`. It could replace
`quoting.py` and the block loop, about 150 lines, but not the choice of header and dialect or the checks of IDs and times.

| Input | `strict_mode=true` | `strict_mode=false` |
| --- | --- | --- |
| An unclosed quote in the first of three rows | No rows, and one rejected line | The same |
| Mixed line ends | An error | Right |
| A row with an extra column | Rejected | Accepted |
| `"Heroes" live` in an unused column | Rejected | Right |
| Spark's unquoted `AC\DC` | Right | `ACDC` |
| ClickHouse's `men\'s\tcoat` | Not unescaped | `men'stcoat` |
| TSV with a literal quote in two rows | One merged row | The same |

Neither mode is right for all, and `--skip-invalid-rows` would drop the valid rows after an unclosed quote. Its parsing alone took
670 to 850 ms for 2M rows, as much as our whole reader. So the experiment ended at the parser, and Arrow stays. New libraries and
standard modules do the rest: calamine for workbooks, `zipfile`, `lzma`, and `json` for `NaN` and error positions.

## Design

- Other dialects are rewritten to RFC 4180, so Arrow has one configuration. Its own escape character also applies outside
  quotes, where Spark writes `AC\DC` unescaped.
- The first version chose the dialect per record. Spark's real output showed the fault: `"x\\y, z"` is valid RFC 4180, and
  would have kept both backslashes. Now the first block that is valid only with backslashes decides for the file.
- Literal quotes and TSV escapes are never guessed, because both readings are valid. They are errors only if they would
  change a used column or merge rows.
- Validation marks all rows with one fault, and the converter removes them and tries again. So skipping costs one pass per
  kind of fault, and needs no second validator.
- The client now sends Arrow timestamps. Once servers inferred units, they would have read its milliseconds of 1971 as
  seconds.
- IDs have no aliases. A missing ID column is never silent, and `session` or `author` could be either field.

## Speed

CPU milliseconds to read and validate, three alternating runs on a shared 32-core machine (load average up to 61):

| Input | 0.4.0 | Now |
| --- | --- | --- |
| Parquet, 2M rows | 638, 350, 377 | 265, 274, 317 |
| CSV, 2M rows | 1,010, 627, 1,150 | 1,080, 1,110, 1,210 |
| CSV with every cell quoted | 738, 787, 842 | 1,590, 1,590, 1,550 |
| JSON Lines, 2M rows | 2,570, 2,450, 2,500 | 2,370, 2,230, 2,360 |
| JSON array, 500,000 rows | 1,680, 1,350, 1,350 | 1,300, 1,670, 1,690 |
| Parquet, 100 rows | 2.4, 2.2, 3.6 | 1.7, 1.5, 2.4 |
| CSV, 100 rows | 3.5, 4.1, 4.8 | 5.6, 5.4, 5.7 |
| JSON Lines, 100 rows | 1.1, 1.4, 1.0 | 0.6, 1.5, 0.9 |
| HTTP body of 100 JSON events | 0.20, 0.23, 0.17 | 0.25, 0.16, 0.20 |
| The same with another key, and without types and timestamps | 0.14, 0.16, 0.13 | 0.37, 0.39, 0.41 |
| HTTP body of 100 Arrow events | 0.09, 0.10, 0.07 | 0.12, 0.12, 0.10 |

A profile of 730 ms for plain CSV had 175 in Arrow's parser, 96 in the pattern for rounded IDs, 57 in trimming and 45 in reading
and decoding. That pattern now runs only on IDs with a `.` or `+`. Six alternating runs, each a median of three:

| CSV, 2M rows | 0.4.0 | Before | After |
| --- | --- | --- | --- |
| Plain | 310 to 542, median 482 | 763 to 1,038, median 865 | 593 to 796, median 673 |
| Every cell quoted | 361 to 586, median 558 | 952 to 1,152, median 1,099 | 815 to 1,192, median 976 |

Deleting Arrow's JSON path would have saved 30 lines, but took 4,750 to 5,000 ms against 1,890 to 2,210. It came back.

## Checks

- **Real writers.** One table of awkward values was written in 60 ways by pandas, Polars, DuckDB, SQLite, PostgreSQL,
  ClickHouse and Spark, workbooks included. 47 gave the right events, 4 of them after the advised `--quoting escaped`.
  11 are refused: Avro, ORC, Arrow files, Delta Lake, single quotes, PostgreSQL arrays, and five JSON layouts that wrap or
  transpose the rows. SQLite's two unquoted modes lose information, and give malformed rows. This found one silent fault,
  the ID `12,0`.
- **Respelled files.** Of 321 variants of six small files, 278 gave the same events, 25 had changed content and were read,
  and 13 gave an error with the cause. The other 5 have decomposed accents in an ID, which stay as written.
- **Random valid CSV** that 0.4.0 reads rightly: 185 of 4,000 files failed at first, through detection that was too eager
  and through Arrow removing a byte order mark from each block. In the last 2, a first row of `text,text` was dropped
  as column types. Such a row is now an event if it has a time, and otherwise an error.
- **A second round**, with about 120 new small inputs and a workbook in each format, found more silent faults, all fixed:
  the first rows `u32,i64` and, with `--columns`, `ana,Real ID` were dropped; `"time": 35` and `15032024` became January 1970;
  `created_utc` and `user_action` were ignored; and merged cells applied only to their first row. HTTP had its own validators
  of IDs and types, which refused `12.0` and `LIKE`; now there is one of each. 120 events, sent through HTTP, the client and
  six file formats, gave a cluster the same count and checksum as `Recommender.fit`.
- **Still silent:** .NET ticks are read as nanoseconds, `('a', 'b')` and `="007"` stay one ID as written, and a type or time
  under an unusual name, such as `fecha`, is missing from the printed columns without a warning.
- **The abort at exit.** After an invalid CSV, with five processes on two cores, 0.4.0 aborted in 2 of 240 runs, and the new
  reader in none of 960. The likely cause is the read-ahead thread of Arrow's streaming reader; no backtrace confirmed it.

## Cost

The goal of less code was missed: `events/` grew from 1,496 to 2,433 lines. No library that we tried tells an
ambiguous file from a clear one, and that, with skipped rows, nested fields and workbooks, is most of the growth. A search
for detection to delete found none worth it: nearly every rule turns a silent misread into an error, and the others, such as the
space separator, take under five lines.

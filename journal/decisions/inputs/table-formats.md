# Reading tables through their own libraries

## Problem

Release 0.5.1 promised to refuse Delta Lake, Iceberg and Hudi tables, but looked for a log only directly above `name=value` directories. With Iceberg's
object storage layout, Hudi's `2024/03/15/`, Spark's streaming sink or an overwrite by Databricks, it imported deleted rows: 3 events instead of 1.
Files named one by one, as a shell expands a pattern, gave only a warning. And a refusal is a poor answer where most histories are in such tables.

## Options

| Option | Result |
| --- | --- |
| Parse the logs ourselves | Not tried. Checkpoints, deletion vectors, field IDs and Avro manifests are what the libraries are for. |
| Each library's scan of a whole table | One input per table, so several processes can't share it |
| One part per data file | Chosen. A `TablePart` is picklable, and names the snapshot's file with its deletions. |
| deltalake's Arrow dataset for all tables | It refuses deletion vectors and column mapping. Those tables use its DataFusion scan at a fixed version, as one part. |
| PyIceberg's `StaticTable` | By its source, it takes the S3 endpoint and even the I/O class from the table's properties, and asks AWS for a bucket's region. We give `DataScan` our own file system. |
| Refuse directories with `_committed_*` | Databricks writes these beside ordinary Parquet exports, so we skip the removed and uncommitted files instead. |

deltalake installs 143 MB, so both libraries are extras. Under `strace`, in a network namespace, the tests of both on MinIO connected only to 127.0.0.1.

Only a catalog knows an Iceberg table's current metadata file. A directory means the last one, unless two have the same number. A writer that
crashed between writing that file and committing it stays undetected, so the manual advises passing the catalog's file.

The other formats are tested on imitations of their file names, not on their engines' output.

## Listing

One cached `DirectoryTree` replaced fsspec's glob, the search for logs and the search for dangling links. A directory takes one recursive listing, and
each directory above it five more. A pattern lists only the directories that can match, 16 at a time. For 100 files in `YYYY/MM/DD/`, listings fell from 202 to 7.

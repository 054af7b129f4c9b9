# Directories of Spark, Hive and S3 tools were misread

For deleted rows of tables, see [table-formats.md](../../decisions/inputs/table-formats.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| In `dt=2024-03-15/`, all of a day's events had the time 00:00 and merged | The partition matched an alias of `timestamp`, which suppressed the warning about `view_time` | An error names both. Using the other column would be a guess: it may be `release_date`. |
| `_load_day=1/` was skipped | Every leading underscore hid a name | As in Spark, a name with `=` is a partition |
| `part-00000-a0ef.c000` was skipped | An unknown extension | It is read |
| A directory on S3 was read as an empty file | An empty object of the same name marked it | The directory wins, at any depth |
| `'utf-32-be' codec can't decode` | Hadoop's codecs have their own framing | The error names the codec |
| Binary UUIDs got the advice to save as UTF-8 | One advice for all invalid bytes | Values of 16 bytes get their own. Converting them would be a guess between byte orders. |

**Cost.** A date partition beside any column that looks like a time now needs `--timestamp-column`.

**Test.** tests/events/test_lake_directories.py.

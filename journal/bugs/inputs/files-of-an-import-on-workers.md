# An import on workers read unproven files, and skipped needed ones

A review found these before the release.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The log of a Delta Lake table with deletion vectors could make a worker read any Parquet file | deltalake follows absolute paths and `..`. The sample hash covered the directory's Parquet files, and not those that the log names. | The hash covers the version's files, and a file outside the directory is refused |
| A write to such a table changed the sample hash of a running import | The same | The same |
| The command failed for an Iceberg table with paths such as `file:/lake`, as Hadoop writes them | The hash removed only `file://` | A part has the path that PyIceberg opens |
| After `--skip-invalid-rows` and a new event type, a repeated import skipped the file, and never saved the rows of that type | A saved file's key had only the options | With that option, the key has the event types too |

**Cost.** Every reader refuses a shallow clone of a Delta Lake table. Without deletion vectors or column mapping, it failed before too.

**Tests.** tests/events/test_table_formats.py and tests/archive/test_imports.py.

# Output for S3 went to a local directory

**Symptom.** `export` and `recommend-all` to `s3://lake/x` exited with 0, and wrote `./s3:/lake/x`.

**Cause.** `pathlib` reads a URL as a relative path. So did `init`, `up`, `--dead-letter-file`, `Recommender.save` and the settings of directories.

**Fix.** Both commands write to a temporary directory, and then rename or upload its files. A failed upload deletes the files before it. The other paths refuse a URL.

**Cost.** An upload needs local space for the whole output. A killed export can leave part of a table on S3.

**Test.** tests/cli/test_output_paths.py.

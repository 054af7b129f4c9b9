"""The archive of old event segments, in S3 or a directory. See journal/decisions/log/log-archive.md."""

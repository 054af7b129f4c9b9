"""The archive of old event segments, in S3 or a directory. See journal/log-archive.md."""

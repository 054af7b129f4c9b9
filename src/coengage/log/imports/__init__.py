"""Imports on workers: they convert files to segments in the archive, and etcd gets one descriptor per bundle.

- A bundle's offset is the revision of its commit, so it lies above every position that a reader had before.
- A file's events are all in one bundle, whose commit also records the file. So a file is saved whole, and once.
- Only the job and these records are stored. After any failure, the leader lists the files again, and skips the saved.

See journal/decisions/log/import-on-workers.md.
"""

"""Incremental backups of the log in a directory or on S3, and their restoration.

See journal/decisions/log/backups.md.
"""

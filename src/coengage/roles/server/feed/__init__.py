"""The I/O around the live state: it supplies the log's records and the other shards' changes."""

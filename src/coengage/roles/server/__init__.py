"""The HTTP server: batching, shard reads and the version switch."""

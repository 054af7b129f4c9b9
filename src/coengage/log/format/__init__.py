"""The stored form of the log: segments, their blocks and their records."""

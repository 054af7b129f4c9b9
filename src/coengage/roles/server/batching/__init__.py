"""The grouping of recommendation requests into batches, and their responses."""

"""Build stages and their executors."""

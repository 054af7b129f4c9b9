"""The routes that are off the hot path, and the status page."""

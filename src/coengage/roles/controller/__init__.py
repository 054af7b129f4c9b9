"""Build scheduling and version publication."""

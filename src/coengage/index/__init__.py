"""The serving files: format, writing and validation."""

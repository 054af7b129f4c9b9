"""The request engine, without I/O: live state, sources, scoring and selection."""

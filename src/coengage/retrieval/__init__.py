"""Pure kernels: serving files, live state, scoring and selection."""

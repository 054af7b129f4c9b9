"""IDs, array files, manifests, clocks and errors."""

# A request's `exclude_filter` dropped the exclusions of its scenario

- **Found by:** a model-run review.
- **Symptom:** A scenario excluded a category. A request that named it and excluded one seller got items of that category.
- **Cause:** Every option of a request replaced the scenario's value.
- **Fix:** A scenario's exclusions are a list of their own in a `Request`, and the engine applies both.
- **Rejected:** Joining the two lists in Python fixes only a connection's first request. The kernel that matches later ones overwrites the
  whole list with the values that it parses.
- **Cost:** 16 bytes per queued request.
- **Test:** `tests/retrieval/test_filters.py`, and `tests/api/test_surfaces.py` for the kernel's path.

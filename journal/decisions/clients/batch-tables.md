# Batch recommendations as tables

**Problem.** `recommend_batch` creates a Python string and a float per candidate. 100,000 lists of 200 peaked at 3.1 GiB with
IDs of about 10 bytes, and a data frame of the results had one column of objects. [The manual](../../../docs/batch.md#cost) has the figures.

**In one process,** `LocalEngine.rank` already returns item keys as arrays. A part of 1M candidates reads each distinct item's ID
once, and keeps IDs dictionary-encoded, so a row takes 15 bytes whatever the IDs' length. No JSON is written or parsed.
A row per candidate was chosen over list columns because it joins with other tables directly. List columns were not measured.

**For a cluster,** `recommend-all` calls the batch route. The alternative, not built, was to download the serving files and rank
locally. By the figures of `iterate_tables` that would take about a sixth of the command's CPU time, but it would ignore hides and
live events, and need the whole graph on one machine.

**Progress** of `fit` is one rewritten line. A rich bar needs ipywidgets in Jupyter. There is no percentage, because tuning
can take most of a fit, and the build's stage shares don't cover it.

**Linux-only calls.** The library failed without `mmap.MADV_HUGEPAGE`, and passed Linux's numbers for `MAP_NORESERVE` and
`MADV_COLLAPSE` on any system. A test now fits, saves, loads and ranks with Linux-only names removed from the standard library.
Nothing was run on macOS, and Windows lacks `fcntl`.

"""Traces allocations without the interpreter's table of interned strings."""

import contextlib
import itertools
import sys
import tracemalloc

_MIN_TABLE_BYTES = 100_000


def _reallocate_interned_strings():
    """Intern strings until their table is reallocated. It then has at least as many free slots as entries.

    pathlib interns each file name, so any file access can otherwise allocate a new table of several MB.
    """
    for number in itertools.count():
        initial_bytes = tracemalloc.get_traced_memory()[0]
        sys.intern(f"unused-{number}")
        if tracemalloc.get_traced_memory()[0] - initial_bytes > _MIN_TABLE_BYTES:
            return


@contextlib.contextmanager
def trace_allocations():
    tracemalloc.start()
    try:
        _reallocate_interned_strings()
        tracemalloc.clear_traces()
        yield
    finally:
        tracemalloc.stop()

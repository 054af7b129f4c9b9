"""The `coengage` command, for a server on which no two versions fit, however small they are."""

import runpy

from coengage.core.memory_division import MemoryDivision

if __name__ == "__main__":
    MemoryDivision.count_halves = lambda _division, _version_bytes: 2
    runpy.run_module("coengage", run_name="__main__")

"""Runs benchmarks.serving on another checkout's nodes. Arguments: that checkout's Python, then the usual ones."""

import sys

from benchmarks.serving import main
from tests.support.cluster import COMMAND

COMMAND[0] = sys.argv.pop(1)
main()

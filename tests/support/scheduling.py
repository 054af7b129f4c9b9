"""A plugin that orders the test files, compiles kernels beside the first ones, and reports the slowest files."""

import os
import signal
import subprocess
import sys
from collections import Counter

import pytest

# The first group has the longest test. The next two start few kernels, so they run while the kernel cache is filled.
# The others follow by descending duration of a file, so that no long file runs alone at the end.
PATH_ORDER = (
    "retrieval/test_bounds.py",
    "cluster/",
    "log/",
    "test_",
    "faults/",
    "controller/",
    "api/",
    "kafka/",
    "archive/",
    "build/",
    "cli/",
    "server/",
    "retrieval/",
    "",
)
REPORTED_FILE_COUNT = 25

_seconds_by_file = Counter()


def pytest_sessionstart(session):
    config = session.config
    is_whole_suite = config.args_source == pytest.Config.ArgsSource.TESTPATHS and not config.option.keyword
    if is_whole_suite and config.pluginmanager.has_plugin("dsession"):  # Only xdist's controller has that plugin.
        command = [sys.executable, "-m", "tests.support.kernel_cache"]
        process = subprocess.Popen(command, cwd=config.rootpath, process_group=0)
        config.add_cleanup(process.wait)
        config.add_cleanup(lambda: process.poll() is None and os.killpg(process.pid, signal.SIGTERM))


def pytest_collection_modifyitems(items):
    def get_position(item):
        return next(
            index for index, path in enumerate(PATH_ORDER) if item.nodeid.removeprefix("tests/").startswith(path)
        )

    items.sort(key=get_position)


def pytest_runtest_logreport(report):
    _seconds_by_file[report.fspath] += report.duration


def pytest_terminal_summary(terminalreporter):
    if len(_seconds_by_file) > REPORTED_FILE_COUNT:
        terminalreporter.section(f"slowest files, of {_seconds_by_file.total():.0f} s in all")
        for path, seconds in _seconds_by_file.most_common(REPORTED_FILE_COUNT):
            terminalreporter.line(f"{seconds:6.0f} s  {path}")

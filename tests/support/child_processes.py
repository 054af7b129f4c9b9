"""Finds a child process among others that may exit at any time."""

import contextlib

import psutil


def find_child(parent, text):
    """Return the only child of the psutil process `parent` whose command line contains `text`."""
    matches = []
    for child in parent.children():
        with contextlib.suppress(psutil.NoSuchProcess):  # Includes ZombieProcess.
            if text in " ".join(child.cmdline()):
                matches.append(child)
    (child,) = matches
    return child

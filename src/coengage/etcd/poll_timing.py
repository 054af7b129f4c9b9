"""Periodic requests to etcd are sent at the same moments on all nodes. See journal/decisions/log/log-commit-cost.md."""

import time


def get_aligned_delay(interval: float) -> float:
    """Return the seconds until the next multiple of `interval`. Concurrent reads share one round among the members."""
    min_delay = interval / 20  # A timer may fire early.
    return min_delay + -(time.time() + min_delay) % interval

"""Stopping the consumer promptly, although librdkafka's calls block for minutes without a broker."""

import os
import signal
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait

import structlog

STOP_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.1

logger = structlog.get_logger(__name__)


def run_until_signal(consume: Callable[[threading.Event], None]) -> None:
    """Call `consume` with an event that SIGINT and SIGTERM set. Exit if it doesn't return soon after that."""
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(consume, stop_event)
        while not stop_event.is_set() and not future.done():
            wait([future], _POLL_SECONDS)
        if wait([future], STOP_TIMEOUT_SECONDS).not_done:
            logger.warning("stopping without a last commit; uncommitted messages will be consumed again")
            os._exit(0)
        future.result()

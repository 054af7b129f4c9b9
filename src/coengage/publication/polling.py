"""How often controllers and servers read the publication."""

IDLE_POLL_INTERVAL = 1.0
MAX_ACTIVE_POLL_INTERVAL = 0.5
SWITCH_DELAY = MAX_ACTIVE_POLL_INTERVAL + 0.25  # By then, all servers have read an announcement.
MIN_POLL_INTERVAL = 0.05
SWITCH_POLL_INTERVAL = 0.01  # Of the controller, while servers have no lease.
MAX_ACTIVE_READ_RATE = 200  # Reads per second, by all servers together.


def get_active_poll_interval(server_count: int, unchanged_seconds: float) -> float:
    """Return a server's poll interval during a publication. It grows while the snapshot stays unchanged."""
    interval = max(server_count / MAX_ACTIVE_READ_RATE, unchanged_seconds / 4, MIN_POLL_INTERVAL)
    return min(interval, MAX_ACTIVE_POLL_INTERVAL)

"""A server's request processes: their start, their supervision and their channel to the main process."""

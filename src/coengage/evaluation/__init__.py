"""Offline evaluation and synthetic event logs."""

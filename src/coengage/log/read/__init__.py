"""Verified reads of committed segments, for builds, replays and access requests."""

"""Merging, repair and removal of segments."""

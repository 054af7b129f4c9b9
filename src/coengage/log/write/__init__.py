"""Commits of new segments."""

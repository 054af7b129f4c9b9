"""Readers of event files and in-memory tables."""

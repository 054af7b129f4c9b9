"""Reads of newly committed segments."""

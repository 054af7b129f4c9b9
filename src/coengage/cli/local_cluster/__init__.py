"""Runs all nodes of a cluster on one machine."""

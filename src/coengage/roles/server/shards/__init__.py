"""Reads between the servers of different shards."""

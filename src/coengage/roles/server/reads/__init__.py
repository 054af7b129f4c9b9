"""Runs reads on the served version, or passes them to a current server."""

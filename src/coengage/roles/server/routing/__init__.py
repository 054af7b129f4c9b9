"""Dispatches the requests of clients and of peers to their handlers."""

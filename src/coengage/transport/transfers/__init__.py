"""Transfers of the workers' rows and files, on blocking sockets in threads.

An event loop only opens, aborts and closes connections. One thread at a time uses a connection, for one request and its
response. See journal/decisions/build/build-transfers.md.
"""

"""A server's graph versions: files, loading, live state, routes and the lease."""

"""The public port: connections, parsing, access control, errors and the proxy to the application."""

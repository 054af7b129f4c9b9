"""The public port: connections, parsing, routing, access control and responses."""

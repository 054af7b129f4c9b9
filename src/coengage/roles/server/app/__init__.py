"""The route table, its handlers and the status page."""

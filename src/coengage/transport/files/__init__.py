"""The file service and its client."""

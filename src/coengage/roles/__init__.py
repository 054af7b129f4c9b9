"""The node roles. No role imports another."""

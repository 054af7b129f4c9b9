"""Commands and the local supervisor."""

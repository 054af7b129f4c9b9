"""The replicated event log."""

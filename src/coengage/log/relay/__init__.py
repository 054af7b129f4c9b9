"""The storage nodes' relays, through which servers commit live events and tail the log."""

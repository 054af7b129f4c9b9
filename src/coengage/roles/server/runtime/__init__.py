"""What all processes of a server share: memory, counters, framing and the pacing of background work."""

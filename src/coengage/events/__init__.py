"""The event schema, and the decoding, reading and validation of events."""

"""The state that events change between builds, in shared memory with one writer and lock-free readers."""

"""The worker role: build tasks and their files."""

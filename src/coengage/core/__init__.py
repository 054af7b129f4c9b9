"""Configuration, event schema, IDs, file formats and errors."""

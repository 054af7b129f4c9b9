"""The ingest process, which decodes and commits events and items, so that neither delays reads or the live state."""

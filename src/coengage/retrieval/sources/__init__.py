"""The candidate sources. table.py lists them."""

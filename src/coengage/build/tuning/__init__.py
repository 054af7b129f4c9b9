"""The search for ranking parameters."""

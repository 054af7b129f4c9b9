"""The client, the embedded recommender, evaluation, file import and synthetic data."""

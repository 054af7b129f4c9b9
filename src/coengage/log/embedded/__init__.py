"""The records that a `Recommender` keeps in place of a log."""

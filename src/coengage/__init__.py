"""Candidate retrieval from a precomputed co-engagement graph."""

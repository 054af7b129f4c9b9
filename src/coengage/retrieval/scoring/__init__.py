"""Summation, filtering and selection of candidates."""

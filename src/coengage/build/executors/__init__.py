"""Runs build stages on threads or on workers."""

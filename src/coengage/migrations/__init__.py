"""Conversions of the data that earlier releases stored. The data of every release must open whole."""

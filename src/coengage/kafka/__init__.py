"""Consumption of a Kafka topic. These modules need the `kafka` extra."""

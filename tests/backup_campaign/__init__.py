"""Checks that every successful cluster backup restores to a model of the writes."""

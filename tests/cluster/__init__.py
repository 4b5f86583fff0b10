"""Scenarios on clusters of real processes."""

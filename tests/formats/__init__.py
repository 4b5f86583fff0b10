"""Stored clusters of each released format version, which every later release must open."""

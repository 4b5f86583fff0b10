"""Pairs of a legal and an illegal history, which test_checker.py runs."""

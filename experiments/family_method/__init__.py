"""Measures the checks and constants of the search. See journal/family-method.md."""

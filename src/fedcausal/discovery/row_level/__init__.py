"""Selects the tests that are repeated with row-level answers."""

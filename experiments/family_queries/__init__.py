"""Measurements of the family query and of the other releases. See journal/family-queries.md."""

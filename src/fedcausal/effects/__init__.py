"""Signed effects in clinical units, and adjustment sets. docs/effects.md has the method."""

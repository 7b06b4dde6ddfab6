"""Turns a finished search into records by variable name."""

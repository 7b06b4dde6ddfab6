"""Derives the marks of the edges from the separations."""

"""Decides which pairs are adjacent, and which sets separate the others."""

"""Tests from row-level answers."""

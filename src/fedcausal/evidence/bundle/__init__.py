"""Writes and reads evidence bundles."""

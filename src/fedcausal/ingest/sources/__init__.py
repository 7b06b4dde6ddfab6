"""Readers for each format of an export."""

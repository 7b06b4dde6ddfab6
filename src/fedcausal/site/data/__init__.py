"""Reads, validates and freezes the records that a site exports."""

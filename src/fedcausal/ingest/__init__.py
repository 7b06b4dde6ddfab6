"""Reads and validates the records that a site exports."""

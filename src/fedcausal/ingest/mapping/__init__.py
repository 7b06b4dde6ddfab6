"""Converts an export's columns and values to the dictionary's variables."""

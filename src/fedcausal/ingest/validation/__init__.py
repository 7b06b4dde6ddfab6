"""Checks of a whole export: identifiers, repeated records and undeclared codes."""

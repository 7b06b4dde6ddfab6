"""Partial ancestral graphs: m-separation, enumeration, and their notation and wording."""

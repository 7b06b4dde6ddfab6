"""Extracts one row for each patient from an OMOP database, as a study file defines it."""

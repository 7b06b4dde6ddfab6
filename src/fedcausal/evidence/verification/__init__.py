"""Verifies an evidence bundle offline."""

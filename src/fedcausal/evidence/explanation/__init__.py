"""Explains a graph's claims, their stability and their changes."""

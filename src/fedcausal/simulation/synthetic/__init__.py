"""Synthetic consortia with a known causal graph."""

"""Partial ancestral graphs, m-separation and interchange formats."""

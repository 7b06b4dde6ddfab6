"""The score-based search for a causal order."""

"""Marginal queries: a noisy histogram of each variable."""

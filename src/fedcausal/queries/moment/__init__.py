"""Moment queries: the noisy Gram matrix of all features."""

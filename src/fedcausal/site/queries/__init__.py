"""Passes over a cohort that compute the answer to each kind of query."""

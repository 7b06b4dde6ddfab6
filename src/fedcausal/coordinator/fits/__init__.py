"""Fitted effects on the cluster: their budgets, and the leader's run of their rounds."""

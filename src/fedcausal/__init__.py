"""Federated, differentially private causal discovery."""

"""The fedcausal command."""

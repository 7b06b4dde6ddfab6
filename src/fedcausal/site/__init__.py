"""The node that runs at a hospital."""

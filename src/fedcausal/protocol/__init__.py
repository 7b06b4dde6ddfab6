"""Records that the nodes exchange and store."""

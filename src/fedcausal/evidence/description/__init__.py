"""What the sites' stored answers say about each variable: `fedcausal describe`."""

"""The running site, and its connection to the coordinator."""

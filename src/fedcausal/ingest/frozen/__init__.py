"""The compressed, checksummed copy of validated records."""

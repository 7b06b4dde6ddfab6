"""The browser app and the offline report."""

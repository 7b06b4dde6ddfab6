"""Reports events to the operator's webhook."""

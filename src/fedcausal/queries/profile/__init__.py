"""The profile query: how every variable changes along a date, or another variable with a flat distribution."""

"""A run with two studies and two populations, which checks cached reads, consent and the audit trail."""

"""Noise mechanisms, accounting and the budget ledger."""

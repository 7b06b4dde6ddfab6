"""Drives the cores with simulated patients, stewards, failures and dates."""

"""Checks that leave a pair unresolved if its evidence is ambiguous."""

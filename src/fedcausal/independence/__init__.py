"""Conditional-independence tests from a roster's answers. No I/O."""

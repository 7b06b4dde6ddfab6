"""Conditional-independence tests from released answers. No I/O."""

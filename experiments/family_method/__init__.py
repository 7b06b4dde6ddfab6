"""The skeleton from family regressions. journal/family-method.md has the design and its measurements."""

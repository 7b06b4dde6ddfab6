"""A prototype of `effect --fit` on the family query. journal/fitted-effects.md has its measurements."""

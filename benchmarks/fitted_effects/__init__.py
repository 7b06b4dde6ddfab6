"""The coverage, widths and refusals of `effect --fit`. journal/fitted-effects.md has the results."""

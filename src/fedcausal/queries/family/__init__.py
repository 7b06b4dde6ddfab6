"""The family query: one Newton step of many small regressions, in one pass at one price."""

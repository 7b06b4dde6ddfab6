"""Row-level queries over complete cases: their shared passes, and contingency tables."""

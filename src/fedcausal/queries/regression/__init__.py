"""Row-level queries that are answered by private regressions."""

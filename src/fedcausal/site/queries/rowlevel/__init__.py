"""Row-level queries: contingency tables and regressions over complete cases."""

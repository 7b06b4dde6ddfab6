"""A site's life cycle.

`state`, `commands`, `transitions`, `exports`, `additions`, `quotes`, `history` and `recovery` are a state
machine without I/O. The other modules carry out commands: they read exports or the ledger, and commit one.
"""

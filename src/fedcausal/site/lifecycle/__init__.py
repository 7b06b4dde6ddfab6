"""A site's life cycle.

`state`, `commands`, `transitions`, `history` and `recovery` are a state machine without I/O. The other
modules carry out the steward's commands: they read exports, decide on a command, and commit it.
"""

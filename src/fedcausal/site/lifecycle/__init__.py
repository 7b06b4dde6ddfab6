"""The steward's commands, and the state that they change."""

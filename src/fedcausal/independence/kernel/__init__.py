"""The compiled moment test."""

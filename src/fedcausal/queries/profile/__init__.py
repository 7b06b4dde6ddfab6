"""The profile query: how every variable changes along a date, or along another flat variable."""

"""The family query and the other changes of answer version 4. See journal/family-queries.md."""

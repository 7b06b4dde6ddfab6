"""The measurements of journal/family-queries.md. They stay here when the query moves into the package."""

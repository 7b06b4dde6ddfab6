"""Background knowledge: tiers, and required and forbidden edges."""

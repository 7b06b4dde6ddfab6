"""Writers for the graph formats of other tools."""

"""Node positions and edge curves, for the SVG export and the web app."""

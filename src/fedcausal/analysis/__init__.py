"""One search as a pure function of a roster, settings and answers."""

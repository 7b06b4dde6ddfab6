"""Records what analysts and sites send and receive under faults, and checks it against P1 to P8."""

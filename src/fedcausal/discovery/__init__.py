"""The causal search: from tests to a graph. No I/O."""

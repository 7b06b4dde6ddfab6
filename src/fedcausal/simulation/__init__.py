"""Synthetic consortia, the local cluster, fault injection and the pooled reference."""

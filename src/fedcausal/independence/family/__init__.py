"""Tests of conditional independence from the answers to family regressions."""

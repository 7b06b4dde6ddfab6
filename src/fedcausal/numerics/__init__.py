"""Kernel compilation, SIMD types, and arithmetic that gives the same bits on every machine."""

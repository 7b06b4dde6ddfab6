"""Explanations, evidence bundles and their verification."""

"""Covariances from moment answers, and the test that reads them."""

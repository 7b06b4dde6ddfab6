"""Rosters, dispatch, runs and the HTTP API."""

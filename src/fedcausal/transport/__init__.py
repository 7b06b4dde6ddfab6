"""Certificates, tokens, and the HTTPS connection that fails over between replicas."""

"""The data reader, query executor and agent that run at a hospital."""

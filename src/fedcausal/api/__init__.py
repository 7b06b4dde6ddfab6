"""The HTTP endpoints, and the messages between sites and replicas."""

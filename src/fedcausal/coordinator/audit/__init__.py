"""The audit trail: recording, storage, copying between replicas, and verification."""

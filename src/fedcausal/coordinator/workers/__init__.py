"""Child processes that do the computation, so that the event loop stays responsive."""

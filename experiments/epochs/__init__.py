"""Fixed-price epochs and the pinned query plan. journal/epochs.md has the design and the privacy argument."""

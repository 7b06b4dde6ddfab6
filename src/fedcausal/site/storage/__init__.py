"""A site's files: its directory, frozen cohorts and computed answers."""

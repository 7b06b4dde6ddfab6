"""What a site offers, and how it charges and signs its answers."""

"""Process settings: cores, garbage collection and logging."""

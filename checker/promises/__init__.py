"""One check for each promise. The checks use the product's wire formats, but none of its own checks."""

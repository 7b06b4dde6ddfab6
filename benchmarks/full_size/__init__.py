"""A deployed search of a clinical consortium whose sites and replicas run on several machines."""

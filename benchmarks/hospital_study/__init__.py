"""The generator of independent_sites.py: one causal model, and hospitals that differ in everything else."""

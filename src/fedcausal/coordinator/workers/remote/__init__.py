"""Workers on further machines, which a Dask scheduler assigns. docs/compute.md describes the pool."""

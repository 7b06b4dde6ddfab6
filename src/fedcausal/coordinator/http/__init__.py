"""The HTTPS interface for sites, analysts and administrators."""

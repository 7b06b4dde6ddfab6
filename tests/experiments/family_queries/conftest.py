from tests.site.conftest import network

__all__ = ["network"]

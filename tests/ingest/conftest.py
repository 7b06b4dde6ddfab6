from tests.site.conftest import coordinator, network

__all__ = ["coordinator", "network"]

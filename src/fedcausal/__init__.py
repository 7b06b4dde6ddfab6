"""Federated, differentially private causal discovery."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from fedcausal.client import Client

__all__ = ["Client"]


def __getattr__(name: str) -> object:
    """Import the client on first use, so that the command line starts without it."""
    if name == "Client":
        from fedcausal.client import Client

        return Client
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")

"""The roles of a coordinator's clients."""

from typing import Literal

Role = Literal["site", "analyst", "admin"]

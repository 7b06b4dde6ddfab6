"""The roles of a coordinator's clients. Apart from `credentials`, whose imports take 50 ms."""

from typing import Literal

Role = Literal["site", "analyst", "admin"]

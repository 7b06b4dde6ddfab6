"""The row-level query of answer versions 1 to 3. Stored ledgers and answers name it; no site answers it."""

from typing import Annotated

import msgspec
from msgspec import Meta

# Above every valid query, these bound the memory that decoding one takes.
_Name = Annotated[str, Meta(max_length=256)]
_Names = Annotated[tuple[_Name, ...], Meta(max_length=16)]


class RowLevelQuery(msgspec.Struct, frozen=True, tag="row_level", forbid_unknown_fields=True):
    """A table or a regression for the test of whether `x` and `y` are independent given `given`."""

    x: _Name
    y: _Name
    given: _Names = ()

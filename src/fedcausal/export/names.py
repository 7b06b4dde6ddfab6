"""The names of export options. This module is cheap to import, for the command line's help."""

from typing import Literal

ExportFormat = Literal["json", "csv", "tetrad", "pcalg", "causal-learn", "dagitty", "dot", "svg", "graphml"]

# How a format with only two states writes an unresolved or never-observed pair. In a PAG, a missing
# edge is the claim that the pair can be separated, so "edge" is the choice that claims less.
UndeterminedAs = Literal["edge", "absent"]

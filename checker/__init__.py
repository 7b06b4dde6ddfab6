"""Records what analysts and sites send and receive under faults, and checks it against P1 to P12."""

from checker.earlier_layout import alias_moved_modules

alias_moved_modules()

"""After `set-dictionary` extends an event's horizon, the graph gains a false edge (M13, F1).

`event_harness` describes the study and the control.
"""

from event_harness import check_graph
from tool_harness import run_scenario

run_scenario(lambda: check_graph("stroke,event,,,,stroke_days,200\n"))

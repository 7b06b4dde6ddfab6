"""After `set-dictionary` declares a binary variable an event, the graph keeps a false edge (M13).

`event_harness` describes the study and the control.
"""

from event_harness import check_graph
from tool_harness import run_scenario

run_scenario(lambda: check_graph("stroke,binary,,,,,\n"))

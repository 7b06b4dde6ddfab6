# Drawing 300 variables with hubs

## Problem

The graph has to be readable at 300 variables, where age and sex each touch 70 to 110 of them. The same drawing is needed
in the browser, in the SVG export and in a notebook, so the layout is computed once, in Python, and the browser only draws
it. That also spared three browser layout libraries; none of them was measured.

The first screenshot showed the problem: 3-pixel labels in a dense centre, with half the canvas empty.

## Options

`python experiments/graph_layout.py graph.json` on a `consortium` graph (300 variables, 563 edges). The label size is
after fitting a 1,060 x 750 canvas. Counts leave out edges to hubs, which the app fades. The machine was shared, so the
times are rough. The constants were chosen on another graph of the same scenario.

| Layout | Label, px | Crossings | Edges behind a box | Seconds |
|---|---|---|---|---|
| Stress majorization alone | 4.9 | 4,735 | 1,426 | 0.3 |
| + long edges to hubs, alone | 4.1 | 468 | 210 | 0.2 |
| + even spread, alone | 6.1 | 1,137 | 382 | 0.4 |
| + clearing edges from boxes, alone | 4.7 | 4,719 | 1,011 | 1.8 |
| Long hub edges and one round of spread | 6.1 | 516 | 206 | 0.2 |
| Long hub edges and 12 rounds | 6.1 | 376 | 161 | 0.4 |
| **All three** | **6.1** | **378** | **101** | 1.5 |

- **Long hub edges.** Through a hub, any two variables are at most about four steps apart, so stress has no structure to
  show. Lengthening those edges restores it, but spreads the drawing and shrinks the labels.
- **Even spread.** An optimal assignment of the nodes to a Fibonacci lattice uses the whole rectangle. I expected it to cost
  crossings. Repeating it, with each node first moved toward its neighbours, removed a fifth of them.
- **Clearing.** In one screenshot the selected edge ran behind a third variable and read as a chain through it. A few random
  local moves remove a third of such cases here, and 3 of 4 on a 25-variable graph.

## Edges behind a box, at 30 to 100 variables

A 30-variable report still showed `a <-> b` running behind two other variables, as if it were a chain through them. Stress
leaves a cramped core, and one long tail sets the zoom. Means over ten random graphs with two hubs (four at 100 variables), on
other seeds than those that chose the constants; every edge counts, also a hub's.

| Edges behind a box / crossings / label px | 30 variables | 50 | 100 |
|---|---|---|---|
| Before | 5.0 / 34 / 12.5 | 23.8 / 129 / 11.2 | 79 / 709 / 9.6 |
| Curved edges alone (`bends.py`) | 1.9 / 34 / 12.5 | 10.7 / 129 / 11.2 | 52 / 709 / 9.6 |
| Even spread from 20 variables, with more area, alone | 4.0 / 39 / 14.3 | 12.0 / 107 / 10.9 | 63 / 704 / 8.5 |
| **Both** | **0.5** / 39 / 14.3 | **1.9** / 107 / 10.9 | **30** / 704 / 8.5 |

Crossings are those of the chords. At 300 variables the curves take 18 ms and cut the count from 252 to 180. On the tuning
seeds, longer edges (160 px) removed as many but shrank the labels by a fifth, and ten times more clearing rounds gained little.

## Wrong guesses

- Long hub edges for every graph: on 30 variables they raised the crossings from 29 to 53. They now start at 60 variables.
- Twelve rounds for every graph: the assignment is cubic, and random graphs of 1,000 and 2,000 variables took 10.5 and 81 s.
  With fewer rounds above 500 variables they take 4.7 and 14 s, once for each published graph.

## Speed

At 300 variables the layout took 1.7 s of a 9 s `reference`, and SciPy's imports for it 0.3 s more (busy Zen 5). The times in
the table above are from that version. It now takes 0.05 s. The earlier times marked "about" are shares of a profile.

| Change | Gain by itself |
|---|---|
| Clearing edges in a kernel, which stops counting at the best cost so far, with coordinates contiguous | About 1.1 s to 0.02 s |
| Bertsekas's auction, which starts from the last round's prices, replaces the exact assignment | About 0.3 s to 0.023 s |
| Subspace iteration replaces `eigh` | `eigh` took 1 s with BLAS threads on the busy machine, where they also spun for 50 CPU seconds |
| Compiled stress updates and Floyd-Warshall | About 0.1 s to 0.01 s |

On one graph of 524 edges, crossings went from 3,136 to 3,102 and edges behind a box from 449 to 440. The kernels add 1.2 s
to a first run's compilation, which `run` does in its warm-up process.

## What layout does not solve

Six-pixel labels give orientation, not reading. Reading happens in the neighbourhood view, which puts causes on the left
and effects on the right in columns, because wide labels waste a circle. A hub's 107 neighbours fit with readable labels.

"Within two steps" first passed through age, so a variable with 7 neighbours drew 220 edges. It now stops at a faded hub
and draws 34.

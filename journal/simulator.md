# The simulator

## Problem

Every accuracy figure rests on the claim that the data obey the stated graph. At 500 million rows a partial
correlation of 0.0002 is significant, so even rounding can make the truth false. The generator must also write a
50-million-row site in minutes, in bounded memory, on a machine that holds no other site.

## Rounding is part of the mechanism

Full-precision floats take 4 bytes a value and do not fit the largest site's disk twice. Rounding after generation
is measurement error: at 20 steps per standard deviation its variance is 1/4,800, which leaves a partial correlation
of about 0.00005 between two children, half a standard error at 100 million rows and more beyond. So every node
takes an integer code, children depend on the code, and the recorded value is a one-to-one function of it (log-normal
variables can merge codes below -4 standard deviations). This also made every effect, of any shape and from any
type, one table lookup. A test checks the Markov property within exact strata of a parent. Parquet takes 150 bytes a
row at 300 variables.

## Edges that can be found

With hubs, triangles are common, and random signs sometimes cancel an edge. Each node's weights are drawn again, up
to 12 times, until every edge in its family has a partial correlation of 0.05 given every subset of the family, on a
pilot sample. The least partial correlation of each edge over all subsets of either end's neighbours (ends with at
most nine others), for 953 edges without a categorical end, `homogeneous`, seeds 20 to 29:

| | Below 0.01 | Below 0.02 | Below 0.05 | Median |
|---|---|---|---|---|
| One draw | 0.63% | 0.84% | 1.68% | 0.240 |
| Redrawn | 0.21% | 0.42% | 1.57% | 0.235 |

I expected the redraw to clear nearly everything below 0.05. It removes two thirds of the worst cases (6 edges to
2, so the gain is uncertain) and hardly changes the rest, which presumably cancel along paths that leave the family.
I left those in: real data has them too. Arbitrary probability tables and the linear-Gaussian benchmark are never redrawn.

Latents have two children, neither an ancestor of the other, and no variable has two latent parents. There is then
no inducing path, so the MAG is known by construction; a test confirms it by d-separation. The price is that these
scenarios never exercise inducing-path edges, which the search's oracle tests must cover.

## Speed

I planned compiled kernels, but NumPy over integer codes samples at 16 to 30 ns a value and Parquet encoding takes
another 22, so a kernel could at most halve the total.

Wrong guess: NumPy releases the interpreter lock, so threads will do. Sampling two blocks a thread took 0.94 s on one
thread and 7.2 s on eight, with 188,000 context switches: no gain at all, because each of the many short array
operations hands the lock over. Parquet encoding scaled perfectly (0.88 s and 0.87 s). For 32 blocks of 300
variables, alternating, on a 32-vCPU AMD EPYC Zen 5 virtual machine with other jobs running:

| Workers | Seconds |
|---|---|
| 8 threads | 19.5, 19.0 |
| 8 processes | 4.4, 4.4 |

`fedcausal simulate` therefore uses processes above 100 million values. Each (site, block, node) has its own random
stream, so the records do not depend on the workers or on which columns are read.

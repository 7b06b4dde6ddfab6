# Compiled kernels shared by many processes

## Problem

Three things went wrong with plain `numba.njit(cache=True)`.

1. **Stale code.** numba invalidates a kernel when its own file changes. Our kernels call functions and read constants
   from other files, and during development a kernel kept running an old callee. After an upgrade the same would give
   wrong test records with no error. `tests/protocol/test_kernels.py` reproduces it.
2. **Duplicate work.** On a first `run`, every site process compiled the same row-level kernels, 27 s each. The
   baseline's first demo used 170 CPU seconds, against 41 with a warm cache. With 40 sites on a laptop it is minutes.
3. **A race**, found by reading `numba/core/caching.py` and not observed: two processes that save different signatures
   of one function both pick data file 1, so the index can name the other signature's code.

## Options

| Option | Fixes | Why not |
|---|---|---|
| Compile everything once in `run`, before the nodes start | 2 | Needs a driver for every signature, and does nothing for deployed nodes |
| One cache directory for each hash of the whole package | 1 | Any edit recompiles every kernel, about 50 s |
| Keep each kernel with its callees in one file | 1 | Files of 1,000 lines, and constants still cross files |
| **Subclass numba's cache: a lock for each kernel, and a key that hashes what it refers to** | 1, 2, 3 | Uses private names of numba |

We chose the last (`protocol/kernels.py`). `pyproject.toml` caps numba's version because of the private names, and the
tests fail if they change meaning. A waiting process gives up on the lock after 120 s, so a paused process delays the
others but cannot stop them. A compilation that fails releases its lock at once.

## Loading

A warm `reference` spent 0.75 s on about 30 cached kernels (busy Zen 5). None of it was needed to call them.

| Change | Gain by itself |
|---|---|
| Initialize numba's runtime only. Its own loader first imports every implementation, and with them `scipy.linalg` | About 0.4 s |
| Parse a kernel's bitcode only when a caller is compiled | 0.12 s |
| Store no callee environment that has no constants. Restoring one imports the callee's module | 0.09 s |

What remains is 0.12 s there and 0.07 s on an idle Zen 3, a third of it compiling the runtime. One uncached `njit` function that
Python calls would bring the first cost back. Importing numba itself takes 0.17 s. Avoiding that needs our own loader and
calling convention, and was not tried.

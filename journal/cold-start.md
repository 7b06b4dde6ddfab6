# Starting a local cluster: imports and compilation

## Problem

Every site of `fedcausal run` took 1.3 CPU seconds and 225 MB to import its modules and to initialize numba, before it read a record. Loading its 25 cached kernels takes only 0.15 s more.

A first `demo` took 57 s on 5 cores, for 127 CPU seconds. The cache's file times showed why. Four hand-written tasks compiled the kernels whose arguments were easy to invent, and ended after 25 s.
The other kernels followed one at a time, each at its first call.

## Imports

| Option | Verdict |
|---|---|
| Import less | numba, pyarrow, cryptography and httpx are all needed |
| Fork the sites from the command itself | A site would inherit its locks and other nodes' pipes, and the command has threads |
| `multiprocessing`'s fork server | It is global to a process, keeps its first environment, and imports `__main__` again in each child |
| **A fork server for each cluster** (`simulation/fork_server.py`) | Each site is still a process group with its own log, sockets and directory |

The server loads no kernel, because on a first run every site would wait for all of them. A restarted site is an ordinary process.

## Compilation

| Option | Verdict |
|---|---|
| More hand-written tasks | Most kernels take the results of earlier ones, in tuples of up to 20 arrays |
| Ship machine code | It depends on the CPU and on numba's version |
| **List the signatures** (`numerics/kernel_list.jsonl`), and compile them in a pool, the slowest first | `python -m benchmarks.list_kernels` writes the list. An outdated entry costs only time |

The first `demo` then took 34 s on the same 5 busy cores, which it keeps occupied (one run each). More cores cannot bring it under the slowest kernel, `_apply_rules`, which takes 12 to 18 s.

A deployed site compiles the listed kernels of its passes once it has an approved cohort, after the summaries and between batches. A first search no longer waits 6 s for them.

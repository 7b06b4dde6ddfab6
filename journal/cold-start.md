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

## Every process, not only `run`

Only `run` and `demo` compiled in a pool. At full size a first `verify` took 73 s, and a replica compiled the order sampler inside its first plan. Five sites on one machine waited for each other's locks
while one of them compiled: their summaries took 33.5 s at 66% of 4 cores, against 18 to 20 s with a warm cache. That was the unexplained idle half of the summaries.

The listed kernels take 83 CPU seconds on a Zen 5: 64 for the coordinator's and 19 for a site's. The slowest takes 8.4 s.

| Option | Verdict |
|---|---|
| Compile in a hook of the wheel's build | Not built. A regulator installs the wheel that the cluster made of its own files, on another CPU, so `verify` would gain nothing |
| A pool in each command that needs kernels | It costs about 3 CPU seconds at every warm start, as it did in `run`, and each new command would need it |
| **Start a pool at the first cache miss** (`numerics/precompilation.py`) | A warm start pays nothing. One pool runs for each cache and group, and it ends with the process that started it |

So `site snapshot` compiles a site's later passes, and a replica's idle worker compiles the whole search when the replica starts. The warm-up process of `run` is gone.
A first `verify` of a study of 40 variables took 23 s instead of 88 s, and a second one 4.3 and 4.6 s (one run each, on 32 cores with a load of 40).

The first version tied the pool to the process that started it, and each process tried to start it once. On the full-size run, a short-lived fork of `verify` started it and took it along, and the first `verify` took 112 s.
The pool now follows the process that imported the module, and a process tries again at each miss until it has started one itself.
The coordinator also calls a few of the sites' kernels, for the features and the noise design. Their first miss started the sites' whole group beside a replica's first plan, so those kernels now start no pool and belong to both groups.

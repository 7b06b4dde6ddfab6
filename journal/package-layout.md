# Packages by job

**Problem.** Five packages were flat lists of 23 to 35 modules. `protocol/` mixed records with TLS and an HTTP client, and a query's cost, computation and validation were in three packages.
Both `protocol/` and `graph/formats/` had an import cycle, and 16 files outside `tests/` imported it.

**Order.** First, a test pinned the tags, field names and constants of all 269 record types, because those enter log entries and cohort ids. Then one script moved the modules and rewrote the imports.
The suite kept its 3,254 passes and 104 expected failures, with two new tests and two that had lost a fixture by moving.

| Option | Decision |
|---|---|
| Rename `protocol/` to `model/` | No. The manual shows `from fedcausal.protocol.graph_document import decode_graph`, and a rename would break that program with no gain to users |
| Make `coordinator/workers/` a top-level package | No. Workers and replicas share the segment formats, and a running replica starts its workers by module name, also after an upgrade has replaced the files |
| The frozen format in `site/storage/` | Tried. A source freezes a temporary copy of a text export, which broke the layers, so it is in `ingest/frozen/` |
| `evidence/wording.py` in `graph/` | Tried. It needs the method's constants. Only the three functions that `effects/` uses moved, to `graph/phrases.py` |
| All shared test code in `tests/support/` | Benchmarks would still import `tests`. What both use is in `testbed/` |
| Modules that forward the old import paths | No. No other path was documented. The checker's nodes also run on 0.6.0, so `checker/earlier_layout.py` maps the few that they import |

**Left.** Test modules still import helpers from each other.

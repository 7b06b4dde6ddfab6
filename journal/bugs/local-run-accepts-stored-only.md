# `run --stored-only` started a cluster, and then failed

**Found by** a review of the manual, by a model.

**Cause.** `run` shares the options of `search submit`, and its new cluster has no official graph to explore.

**Fix.** `run` refuses the option before it starts anything. The same review found that `verify` and `graph diff` called the default depth "unlimited", although it is 200. They now say "default".

**Test.** `tests/cli/test_stored_only_run.py`.

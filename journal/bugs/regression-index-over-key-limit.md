# A roster's plans could have more regressions than a test key accepted

**Found by** a model that read the code. It was not reproduced with real processes.

**Cause.** A search numbers the regressions of all its roster's plans, up to 32,768. A key by name refused an index from 8,192, which would fail the search, and the hash of a key ignored the higher bits.
One plan of 120 variables had 307 regressions. In proportion, 11 plans of 300 variables or 4 of 1,000 would pass that limit, and each retraction can add a plan.

**Fix.** Both use one limit of 32,768.

**Cost.** The hash's table of random terms is four times as large, about 4 MB in each process.

**Test.** `test_regressions_of_many_plans_have_distinct_keys`.

# The app, the report and the command line disagreed on stability

**Symptom.** Of the same 10 edges, the Edges page called 1 stable, the report 8, and `graph stability` none.

**Cause.** All three said "stable" for different checks. The report checked an edge's own tests. The cluster repeated the search without at most 8 sites, and without none in a large study. The client completed the repeats on the analyst's machine.

**Fix.** The cluster repeats the search without every site, once for each graph, and the bounds and the client's second implementation are gone. An entry has `is_complete`, and only a complete entry can be stable.
The list and the panel show the same entry, with the names of the sites. A report says that the search was not repeated.

**Rejected.** The complete verdict in every report: at 40 sites that is 40 more searches before each download.

**Cost.** The first request takes one search for each site on a replica. Only one such task runs at a time, and the app asks only when an analyst opens the list or presses the panel's button.

**Test.** `tests/web/test_stability_verdict.py`, `tests/client/test_stability_of_many_sites.py`.

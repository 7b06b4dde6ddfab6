# The web app: what it may state, and how it survives a replica

## The problem

A new user's walk through the app found seven wrong statements. They had four causes.

| Cause | Statements | Decision |
|---|---|---|
| The shown graph was state in memory, apart from the URL and the menu | A reload showed the latest graph; after a failed switch the menu named another | The URL names the graph, and the pages show that graph or none. A switch loads first and changes the URL afterwards |
| The form inherited settings that it did not show | An exploratory subset became the official graph | The form shows variables and knowledge, and starts from the official graph only |
| Names were plain text in left-to-right sentences | Arrows reversed between Hebrew or Arabic names | `setChildren` wraps every right-to-left run in `<bdi>`, so no caller can forget |
| The page knew one replica, and took a failed read for an empty result | A dead page; "no other graph exists" | Failover, and lists that keep their content and say that it may be old |

## Failover

| Option | Result |
|---|---|
| A banner with links to the other replicas | Not enough: each replica is another origin, so the analyst signs in again in the middle of reading. Kept for reloads |
| A proxy in front of the replicas | One more thing to deploy, and a single point of failure |
| **The page sends its requests to another replica** | Needs CORS, and the members in `connect-src`. Safe, since the only credential is a bearer token. Every request was idempotent already |

Seconds from the fault until a pair's evidence is shown, with 3 local replicas on 2 cores of a busy machine, 3 trials each:

| Fault of the serving replica | First version | Final |
|---|---|---|
| SIGKILL | 2.1, 0.4, 0.3 | 2.2, 0.5, 0.5 |
| SIGSTOP | 9.1, 8.7, 8.8 | 5.2, 5.2, 5.1 |

The first version probed the frozen replica again (4 s) before it repeated a request that the failover had just aborted.
A reload of a dead replica's URL still fails. A service worker could serve the page then, but would keep old code across upgrades.

## The dossier

A regulator's archive or mail viewer may run no script, so the file must be static. The app's panel, the app's printout and the
report show the same evidence, and its logic may exist only once.

| Option | Why not, or why |
|---|---|
| A print style sheet for the panel | No roster, settings or commands, and collapsed parts are missing |
| One JavaScript module for the file and both printouts | Release 0.2.0. The file was blank without scripts. It also had its own number format, so its digits differed from those of `explain`, with which it tells the reader to compare |
| Python for the file, JavaScript for the panel | The forest plot and every section in two languages |
| A JavaScript engine inside Python | A native dependency in every replica. Not built |
| Templates that both languages fill | Positions and numbers would still be computed twice, or in advance as below. Not built |
| **Python renders one `article`; the panel copies its evidence** | Chosen. The panel only closes the marked `details` and turns premises into links. The terminal's forest plot shares the axis. A test compares the printed text of the file and the app |

The first version rejected static HTML because "the offline report could not print one". It can: the report holds each pair's HTML
in compressed blocks of 32, and the roster once. The price is rendering in advance. For 572 edges and 500 separations at 40 sites
(91,000 plot rows, 52 MB of HTML), on a busy core, alternating:

| Report | CPU seconds | Size |
|---|---|---|
| Explanations as JSON | 10.3, 7.2, 8.1 | 4.8 MB |
| HTML, gzip level 1 | 10.1, 9.4, 7.9 | 8.9 MB |

The timing noise hides the difference; under a profiler, rendering is 30% of the new total. Gzip level 4 makes the blocks 21% smaller
for 0.1 s, and is used. The heading is text (`age --> lab_07`) and every plotted number is in a cell, because mail viewers remove SVG.

The first plan had a worker task and an endpoint that filtered out sites which withhold their evidence. A combined row gives such
a site away by subtraction, so the concealment moved into `PairExplainer`, and the route only joins two cached responses.

The forest plot was one SVG, which cut site names at 17 characters and could not break across pages. It is now a table with one
small SVG in each row. A test prints 200 sites and 60 covariates and finds every name in the PDF.

## Wrong guesses

- **Open the plot with the most sites.** That is the unadjusted one. For heart disease and stroke in BRFSS it showed an odds ratio
  of 7.46, with the adjusted 2.95 collapsed. Now the adjusted plot leads, and every heading holds its combined estimate.
- **Keep the form's content after a submission.** The test of the subset fault failed again by a new route: submit a trial, view it,
  return, choose Official. The form now resets on a return to the page.
- **Disable the button during a request, against double clicks.** Not built: a response can arrive between the two clicks.
  The search id belongs to the form's content instead, and changes only with an edit.
- **Format the heading separately from the plot.** One dossier showed 1.33 and 1.32 for the same bound. All now use the terminal's format.
- **Count every line toward a hub.** With graded edges, NHANES had 351 lines and 21 hubs among 44 variables, so nearly every edge was
  faded. Doubtful edges no longer count. They are drawn faintly and not hidden, since a missing line reads as a separation.

## The report's cost

For 286 edges at 12 sites, on 2 cores (two runs): explanations took 1.2 and 1.5 s (2.3 MB of JSON), and with adjustment sets and
unadjusted effects 3.9 and 2.3 s (3.4 MB). Without those, an edge's plot lacks the sites that miss a covariate. The 500 strongest
edges get them, and the rest say that they are abridged.

## A second walk-through

The commands, the client and Chromium were used on running clusters: the demo's study, and BRFSS with Hebrew, Arabic, Japanese and
79-character names, with replicas killed down to one. The seven statements were right. These were not:

| Seen | Cause and fix |
|---|---|
| An unresolved edge said "a test separates the pair", then "None separated it" | The second sentence was written for every edge. Only adjacent ones get it |
| 6 of 10 unresolved edges led with a passing "doubtful test" | Their doubt comes from the replicates, not from one test. The text now says so |
| In a graph of 5 variables, an edge ran behind a node and read as two | Bends were limited to 0.6 of an edge's length. A larger one is allowed if it clears every node |
| Without a quorum, `search list` waited 30 s and advised a parameter that it lacked | Only the app could list a replica's own state |
| `Client.list_searches()` stopped at 100 | Its default limit |

`cluster up` restarts a killed replica within seconds, so the first attempt saw no outage at all. Outages need replicas started by hand.

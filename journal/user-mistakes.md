# What a first use from the manual found

## Problem

Each part had tests written beside it, which pass the arguments that the author had in mind. To find the rest, the package was
installed from a fresh clone and the manual was followed literally, with a small study whose names have spaces, commas, accents,
Chinese characters and a leading `=` or `-`, and with about 150 deliberately wrong commands.

The guess was that names would cause most faults. They caused two small ones. The harmful faults were all about paths.

| Mistake | What happened | Now |
|---|---|---|
| `cluster rotate X -o authority.json`, or another identity's credential (found by reading the code) | The only copy would be replaced | Only that identity's own credential is replaced |
| Archiving a search whose id an archived search had used (the same) | The earlier archive would be replaced | Refused |
| `run --output STUDY/sites` | The next run failed on `report.html` as a site | Refused |
| `search submit --output FILE` | Failed only after the search | Refused before submitting |
| `site approve --search-rho 5` with a lifetime budget of 1 | A warning; the count then cost 0.05 and the rest was refused | Refused |
| `search unschedule` with a typo | "Deleted", while the schedule kept running | Exit code 5 |
| A second `cluster up` | Reported the first one's health as its own | A lock refuses it |
| A 20 GB file as a credential, mapping, secret or settings | Read into memory | One size check, `read_input` |
| A header such as `Hb A1C` for `HbA1c` | The site silently lacked the variable | A warning. It is no error, because sites may lack variables |
| A name that the terminal cannot encode | A traceback | Escaped |

## A second pass, from a wheel and with studies unlike the simulator's

The guess this time was that file variants would be misread. They were not: about 210 variants of an export, a dictionary, a
mapping file and two knowledge files gave the clean result or named the cause, except `.JSON` in upper case. The harmful
faults were again in sequences of commands, and in the environment that the deployment guide creates.

| Use | What happened | Now |
|---|---|---|
| Next quarter's export has another name, or the mapping is `export.csv.mapping.toml` | The mapping was silently skipped: -99 became a BMI, and identifiers went unchecked | Refused. Reusing the last mapping was rejected, since the new export may need another |
| `site snapshot` on a header-only export, or without `--add` | Deleted the frozen records, exit code 0 | Under half the records needs `--replace` |
| `dictionary draft` on the raw Palmer penguins file | Dates and free-text comments became levels of the public dictionary | No date, and no text of fewer than 10 rows |
| `site check` as the guide's system user, who has no home | numba found no cache directory and the import crashed | Compiles in the process; the check took 12 s |
| Closing the terminal during `run` | Frozen records stayed in `TMPDIR` | SIGHUP unwinds, unless it was ignored |
| Ctrl-C during a large `simulate` on Python 3.11.2 (not 3.11.7) | Hung in the executor's shutdown | There the workers finish their parts, in 9 s. No test covers it, because it needs that Python |
| "Submit search" in the web app | Dropped the graph's knowledge and variables, also for an official search | Starts from the shown graph's settings |
| Two official searches that end out of order (found by reading the code) | The web app called the official graph `superseded` and offered the other | It follows the order of submission, as the coordinator does |
| A bundle with an added file, an added field in `graph.json`, or a roster site also named as excluded, under a new manifest | `VERIFIED` | Fails. The other 13 alterations were already caught |
| A variable named `NA` (sodium) | The documented `read.csv` call failed in R | The calls for R and pandas keep it |
| `alpha=np.float64(...)`, `variables=frame.columns`, `given="bmi"` | Refused, or split into letters | Accepted |

Studies written without the simulator also found weaknesses of the method. Offsets of 1.7e9, scales of 1e-12, Cauchy noise,
outliers of 1e9 and bounds a million times too wide lost no edge.

| Study | First result | After the fixes to the tests and the search |
|---|---|---|
| One variable that is 97% missing, 600,000 records | 17 of 18 edges unresolved | 7 of 12 |
| A cause of a 40-level variable, 60,000 records | Separated by a row-level test with upper bound 0.37 | Adjacent |
| 14 clinical edges. Length of stay is a child of a rare outcome, and blood pressure a weak cause of it | That cause was separated given the child, with no flag | Still lost with 8 of 10 new noise seeds at 100,000 and 151,000 records, each time flagged `borderline`; with none of 5 at 3.9 million. No false edge or wrong mark |

| Reader | Result |
|---|---|
| R dagitty 0.3.4 | Reads every name and edge, with quotes, markup and Chinese characters in the names |
| R pcalg | Not packaged by Debian 12 or conda-forge, so not run. Base R reads the matrix, and its coding matches the `amatType` page |
| promtool 2.42 | Accepts `/metrics` and the rules. In a rule test, each alert stays silent on healthy series and fires on faulty ones. A failed nightly search had no alert |
| `systemd-analyze verify` 252 | Accepts both units, with `ExecStart` pointed at a real installation. They were not started under systemd |

## A replica that freezes during a slow request

A report or a bundle can take minutes, so its timeout is 300 s. A health check before the request missed a later freeze.

- A short timeout with retries would work for cached results, but a bundle is rebuilt for each request and would never finish.
- Keep-alive bytes in the response would fix the status code before the work has succeeded.
- Chosen: the request runs on a daemon thread while the caller probes `/health` every 2 s, with a timeout of 5 s. If the probe
  fails over, the request is repeated on that replica. The server is unchanged, and a fast request saves the first check.

The first two were rejected on these grounds and not built.

## Consent and the report

`report.html` is passed on like a bundle, so `--no-evidence` now removes that site's rows from its forest plots. A bundle needs a
quorum, because a stale replica could miss a withdrawal of consent. The report must stay readable without one, so in that case it
omits every site's rows.

## Hashing identifiers

2 million identifiers from Parquet, microseconds for each, three runs of each version at a load average of about 25. The hashes
are identical.

| Version | Text | Integer |
|---|---|---|
| Normalized one at a time in Python | 2.1-4.1 | 1.8-2.1 |
| Normalized in Arrow, with a regular expression for leading zeros in text | 1.6-2.4 | 0.8-0.9 |
| The same with `ltrim`; the expression runs only if a value has `.0` | 1.2-2.3 | 0.7-1.0 |

The hash itself is still one BLAKE2b call from Python for each row. A vectorized keyed hash would need hand-written cryptography,
for a step that runs once for each snapshot.

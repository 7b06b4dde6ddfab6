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

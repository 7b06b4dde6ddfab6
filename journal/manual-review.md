# Review of the manual of 0.12.0

Three rounds of fixes had each changed single sentences. A model that wrote none of the pages read all of them but `effects.md`, and every command's `--help`.

**Method.** The pages' numbers were compared with a list of the source's module-level constants, and their identifiers, files and benchmarks with the repository. The count gates' thresholds were logged in two pooled searches, of 20 and 120 variables.
Three replicas and two sites then ran the procedures that `tests/docs/` does not: additions, a second study, a population, a correction, a restore that loses a removal, a confirmation of spending, a lost disk, an archive with withheld evidence, and reads without a quorum.

**Not checked.** The measured figures, other than those below. The formulas of `method.md` and the rules of `search.md` were compared only by their constants. The steps under systemd were not run.

## The product was wrong

| Fault | Fix |
|---|---|
| The printed steps of `cluster restore` and `accept-rollback` [readmitted a removed member](bugs/restore-steps-readmit-removed-member.md) | One list for both |
| The help of `site withdraw` and `site retract` said that a command without `--study` applies to the default study. They cover every study | Their help says so |
| The help of `cluster status` and `cluster identities` asked for an admin's credential | It names the least role |

## A page was wrong

| Page | It said | The product |
|---|---|---|
| `operators` | The example reinstated tokens before the list of steps. The list omitted webhooks, schedules and compute pools | A deleted webhook and schedule return with a restore, and the pool is refused |
| `api` | Without a quorum, a replica serves only its last graph | It also serves its status, its metrics and the caller's identity. The roster and the exports need the search's id |
| `api` | The members of `evidence_digest` omitted `explanations.msgpack` | It covers that member. An independent test, by a model, found this |
| `audit` | The trail costs 1.2% of the cheapest read's throughput | 29%, since a read waits for a sync |
| `evidence` | Only consent, an upgrade or a key changes a bundle | A finished fit does too |
| `formats` | `graph.json` omits every field with its default value | Only edges, test keys and `waiting` do |
| `rosters`, `analysts` | An exploratory search is free, and only a fit is charged | The first search of new records is charged, whatever its kind |
| `access` | A viewer reads every ledger | Only as a member of all the site's studies |
| `studies` | `site withdraw --study` leaves only that study | `--study default` leaves all |
| `privacy` | The secret is stored unencrypted | It can be an encrypted credential |
| `privacy` | Two gates are at 940 and 490 records, and the ledger has only the rounds' charges | They are at 950 and 500, and it also has the charge `size` |
| `stewards` | A correction has at most 1.5 times the noise | It had 1.8 times beside a further study |
| `security` | The ports omitted the web port, the compute pool and the object store | |
| `omop` | Any variable may omit `concepts` | `last_value` and `demographic` need it |
| `tutorial` | No hospital has every variable | Two of the six do |

The budget's five populations and the floor's three are two different limits, which `populations.md` now says.

**P9** said that other noise reverses no claim, and its limit said that reversals occur. The noise is unbounded, so no margin can make that certain. P9 now names the margin. The checker's rule is unchanged, and counts every reversal.

## Structure

The differences of earlier releases' data were spread over four pages, and are now in `formats.md`. `operators.md` keeps only the steps that an upgrade needs. The list of commits went, because `verify` prints the one that a graph needs.
The glossary separates a study, a study directory and a study file.

The manual did not become shorter. Cutting `method.md`, `search.md` and `privacy.md` would lose rules that nothing but the source states, so their densest paragraphs became lists and tables instead.

Renaming `cluster up --study`, which takes a path where other commands take a name, would break the commands of earlier manuals. The glossary names the difference.

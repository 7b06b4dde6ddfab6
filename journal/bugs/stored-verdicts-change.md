# A stored test changed its verdict after an upgrade

Known from the manual. A relaxed test hid it: it compared only `effect`.

**Cause.** A record holds statistics, and each read derived the verdict, the interval and the flags by the running release's rules.

**Fix.** `independence/earlier_verdicts.py` holds the rules of test versions 1 to 3, and the roster's version selects them. The flag `other_release` is gone,
and so is the checker's excuse for it. On 19,800 random summaries, each version's output has the digest that its own commit gives.

**Cost.** A release that changes the rules must add the previous ones to that file.

**Tests.** `tests/independence/test_earlier_verdicts.py`. `tests/formats/test_stored_formats.py` compares whole summaries again, so a stored cluster finds a release that forgets this.

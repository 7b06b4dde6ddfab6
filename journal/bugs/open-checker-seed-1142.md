# Other noise reverses an edge in the checker's seed 1142 again (open)

**Found by** a run of `python -m checker run OUT --profile site_failures --first-seed 1142` on 19b6c22c. Seed 1137 of `minority_override` passed on that commit. Both [had passed](../site-replication.md) with the answers of release 0.11.0.

**Symptom.** The official graph has `lab_05` and `lab_08` `adjacent`, and other noise separates them (P9). The run had no other kind of violation.

**Cause and fix.** It was not traced, and no fix was tried. Answer version 5 draws other noise for the same seed.

**Test.** That command. `tests/accuracy/test_known_instability.py` has expected failures of this kind.

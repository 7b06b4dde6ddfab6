# A cluster with lost writes could finish neither its upgrade nor the acceptance

**Found by** an independent test, by a model.

**Symptom.** Each command waited for the other.

**Cause.** `AcceptRollback` needs the upgrade, and `UpgradeFormat` was refused during a rollback.

**Fix.** An upgrade to format 11 or later is allowed. Earlier ones replay as refusals.

**Test.** `tests/coordinator/test_operator_commands.py`.

"""A nightly job looks the same to the coordinator whether its export has one new patient or none."""

import os
import time

import pytest

from tests.site import test_steward_commands
from tests.site.test_cohort_identity import restart_site
from tests.site.test_steward_commands import run_command, write_export

site, approved_site = test_steward_commands.site, test_steward_commands.approved_site


@pytest.mark.parametrize("row_count", [0, 1])
def test_offer_and_ledger_show_only_that_the_job_ran(approved_site, coordinator, tmp_path, row_count):
    for night, file_name in enumerate(("first.csv", "second.csv", "second.csv")):
        export = write_export(tmp_path / file_name, 10_000 + night, row_count)
        with pytest.MonkeyPatch.context() as patch:
            now = time.time() - 100 * (3 - night)
            os.utime(export, (now, now))
            patch.setattr(time, "time", lambda now=now: now)
            # Repeating the command adds nothing.
            for _ in range(2):
                run_command("snapshot", approved_site.path, export, "--add")
    offer = restart_site(approved_site, coordinator)
    assert (offer.waiting.addition_count, offer.waiting.noisy_record_count) == (3, None)
    assert len(offer.frozen_cohorts) == len(coordinator.charges) == 4

"""An open bug: journal/bugs/study-names-with-equal-checksums.md."""

import zlib

from fedcausal.site.publication.authorization import RefusalError
from tests.site.lifecycle.test_studies import start_study
from tests.support.open_bugs import check_promise, mark_open_bug
from tests.support.simulated_sites import release_offer


@mark_open_bug("the CRC-32 of a study's name selects its range of snapshot indices")
def test_studies_whose_names_have_equal_checksums_both_release_their_exports(site):
    names = "plumless", "buckeroo"
    assert len({zlib.crc32(name.encode()) for name in names}) == 1
    first, second = (start_study(site, name) for name in names)
    release_offer(first)
    try:
        release_offer(second)
    except RefusalError as error:
        check_promise("has a charged cohort that the manifest lacks" not in str(error), str(error))
        raise

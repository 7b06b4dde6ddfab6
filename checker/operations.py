"""What stewards and the operator do during a run, on this machine or on separate ones."""

import time
from contextlib import closing

from checker.analyst import Analyst
from checker.history import Fault, Recorder
from checker.plan import RunDirectory
from fedcausal.coordinator.operations import create_joining_replica
from fedcausal.protocol.connection import Connection
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.site.data.source import open_source
from fedcausal.site.snapshots import add_cohort

OPERATOR_NAME = "operator"
_REPLACEMENT_TIMEOUT = 120.0


def add_cohorts(directory: RunDirectory, recorder: Recorder, site: str) -> None:
    """Add the site's new patients: one cohort of ordinary size, and one that is too small to release."""
    recorder.record_event(Fault(time.time(), "added_cohort", site))
    dictionary = read_dictionary(directory.dictionary_path)
    for path in directory.get_addition_paths(site):
        add_cohort(directory.get_site_directory(site), open_source(path, dictionary), is_known_disjoint=True)


def create_spare_replica(directory: RunDirectory) -> None:
    """The same as `fedcausal cluster create-replica`."""
    plan = directory.read_plan()
    with closing(Connection(directory.read_credential("admin"))) as connection:
        create_joining_replica(connection, directory.path, plan.spare_replica, plan.spare_address)


def replace_replica(directory: RunDirectory, recorder: Recorder, replica_id: str) -> bool:
    """Put the running spare in the place of `replica_id`. Return whether a replica confirmed it."""
    plan = directory.read_plan()
    address = plan.spare_address
    body = {"url": address.url, "peer_address": address.peer_address, "replaces": replica_id}
    path, deadline = f"/v1/cluster/members/{plan.spare_replica}", time.time() + _REPLACEMENT_TIMEOUT
    with closing(Analyst(OPERATOR_NAME, directory.read_credential("admin"), recorder, plan.seed)) as operator:
        return operator.retry_request("PUT", path, body, deadline=deadline) is not None

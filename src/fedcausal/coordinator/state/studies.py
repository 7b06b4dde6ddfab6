"""Applies a change to one study's view of the state, and keeps what all studies share equal."""

from collections.abc import Iterator
from contextlib import contextmanager

from fedcausal.coordinator.state.records import State, StudyState
from fedcausal.protocol.study_names import DEFAULT_STUDY

# A site has one key and one ledger, whatever its studies.
_SHARED_SITE_FIELDS = (
    "public_key",
    "ledger_segments",
    "ledger_head_digest",
    "spent_rho",
    "is_ledger_unconfirmed",
)


@contextmanager
def edit_study(state: State, study_name: str) -> Iterator[State]:
    """Yield `state.select_study(study_name)`, and afterwards store the fields that were assigned to it."""
    view = state.select_study(study_name)
    yield view
    if study_name != DEFAULT_STUDY:
        study = state.studies[study_name]
        for field in State.__struct_fields__:
            if field not in ("studies", "study_name"):
                setattr(
                    study if field in StudyState.__struct_fields__ else state, field, getattr(view, field)
                )
        _copy_site_fields(view, state)
    for study in state.studies.values():
        _copy_site_fields(state, study)
        for name, site in study.sites.items():
            site.has_left_cluster = state.sites[name].is_withdrawn


def _copy_site_fields(source: State, target: State | StudyState) -> None:
    for name in source.sites.keys() & target.sites.keys():
        for field in _SHARED_SITE_FIELDS:
            setattr(target.sites[name], field, getattr(source.sites[name], field))

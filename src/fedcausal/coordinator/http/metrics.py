"""Prometheus metrics. Gauges are computed from the replica's state at each scrape."""

import asyncio
import shutil
import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any, get_args

from prometheus_client import CollectorRegistry, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import GaugeMetricFamily

from fedcausal.api.endpoints import SearchState
from fedcausal.coordinator.http.admin_routes import describe_cluster
from fedcausal.coordinator.node import Node
from fedcausal.coordinator.notifications.conditions import Condition, list_site_conditions
from fedcausal.coordinator.state.records import State
from fedcausal.protocol.errors import UnavailableError
from fedcausal.protocol.study_names import DEFAULT_STUDY

# A replica without a quorum may lack an offer, and must still answer a scrape.
_OFFER_TIMEOUT = 2.0


class Metrics:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._site_conditions: set[Condition] = set()
        self._study_names: Sequence[str] = ()
        self.registry = CollectorRegistry()
        self.registry.register(self)
        ProcessCollector(registry=self.registry)
        self.request_seconds = Histogram(
            "fedcausal_request_seconds",
            "Time to the start of the response. Long polls are included.",
            ["operation", "status"],
            registry=self.registry,
        )

    async def render_metrics(self, study_names: Sequence[str]) -> bytes:
        """Return the cluster's metrics, and those of `study_names`."""
        # These need the sites' offers, which `collect` cannot await.
        with suppress(TimeoutError, UnavailableError):
            conditions = await asyncio.wait_for(list_site_conditions(self._node.store), _OFFER_TIMEOUT)
            self._site_conditions = set(conditions)
        self._study_names = study_names
        return generate_latest(self.registry)

    def collect(self) -> Iterator[GaugeMetricFamily]:
        node, state = self._node, self._node.store.state
        status = describe_cluster(node)
        for name, description, value in (
            ("is_leader", "1 if this replica leads.", status.role == "leader"),
            ("has_leader", "1 if this replica knows a leader.", status.leader_id is not None),
            ("is_degraded", "1 if a member is down or slow, or data awaits repair.", status.is_degraded),
            ("has_lost_writes", "1 until the operator accepts a rollback.", bool(status.lost_writes)),
            ("applied_slot", "The last applied log slot.", status.applied_slot),
            (
                "unsealed_searches",
                "Published searches that a replica may lack.",
                len(status.unsealed_searches),
            ),
            (
                "disk_free_bytes",
                "On the data volume.",
                shutil.disk_usage(node.log_config.data_directory).free,
            ),
            ("audit_is_failing", "1 while audit entries cannot be stored.", bool(node.audit_trail.error)),
            (
                "pending_notifications",
                "Not yet accepted by the webhook.",
                state.webhook and len(state.webhook.pending),
            ),
            ("site_quota_bytes", "The most that one site may store.", node.site_quota.quota_bytes),
        ):
            yield GaugeMetricFamily(f"fedcausal_{name}", description, value=float(value or 0))
        yield _build_gauge(
            "certificate_expiry_time_seconds",
            "Of the certificates in use.",
            "certificate",
            node.certificates.expiry_times
            | ({"web": node.web_listener.expiry_time} if node.web_listener else {}),
        )
        trail = node.audit_trail
        yield _build_gauge("audit_stored_bytes", "Of the audit trail.", "category", trail.stored_bytes)
        yield _build_gauge("audit_quota_bytes", "Of the audit trail.", "category", trail.quotas)
        expiry_times: dict[str, float] = {}
        for item in state.identities.values():
            if item.token_hash and item.expires_at and item.expires_at > time.time():
                expiry_times[item.role] = min(item.expires_at, expiry_times.get(item.role, item.expires_at))
        yield _build_gauge("token_expiry_time_seconds", "The next expiry of a token.", "role", expiry_times)
        log_status = node.store.log.get_status()
        slow = {member: float(member in log_status.slow_members) for member in log_status.members}
        yield _build_gauge("replica_is_slow", "1 if its disk or link is slow, or it lags.", "replica", slow)
        yield from self._collect_studies([state.select_study(name) for name in self._study_names])
        values = {
            name: float(Condition("budget_low", name) in self._site_conditions)
            for name in state.sites
            if not state.has_left(name)
        }
        yield _build_gauge(
            "site_budget_is_low", "1 in its last period, or with 80% of its rho spent.", "site", values
        )
        spent = {name: site.spent_rho for name, site in state.sites.items()}
        yield _build_gauge("site_spent_rho", "The most that any one patient was charged.", "site", spent)

    def _collect_studies(self, studies: list[State]) -> Iterator[GaugeMetricFamily]:
        gauges = published, searches, online, needs_approval, stored = [
            GaugeMetricFamily(f"fedcausal_{name}", description, labels=[*labels, "study"])
            for name, description, *labels in (
                ("last_publication_time_seconds", "Of the official graph."),
                ("searches", "Searches by state.", "state"),
                ("site_is_online", "1 if the site is polling.", "site"),
                ("site_needs_approval", "1 if its steward has to approve the study.", "site"),
                ("site_stored_bytes", "The site's answers and ledger.", "site"),
            )
        ]
        for study in studies:
            # The default study's samples have no label `study`.
            label = [] if study.study_name == DEFAULT_STUDY else [study.study_name]
            official = next(study.iterate_official_searches(), None)
            published.add_metric(label, (official and official.status.finished_at) or 0)
            counts = Counter(search.status.state for search in study.searches.values())
            for key in get_args(SearchState):
                searches.add_metric([key, *label], counts[key])
            for name, site in study.sites.items():
                stored.add_metric([name, *label], site.count_stored_bytes())
                if not study.has_left(name):
                    online.add_metric([name, *label], float(site.is_online))
                    condition = Condition("approval_needed", name, study.study_name)
                    needs_approval.add_metric([name, *label], float(condition in self._site_conditions))
        return iter(gauges)


def _build_gauge(name: str, description: str, label: str, values: Mapping[Any, float]) -> GaugeMetricFamily:
    gauge = GaugeMetricFamily(f"fedcausal_{name}", description, labels=[label])
    for label_value, value in values.items():
        gauge.add_metric([label_value], value)
    return gauge

"""Runs each study's standby, derivations and preloading. They hold memory, so one study at a time does."""

import asyncio

from fedcausal.coordinator.duties import DUTY_INTERVAL, repeat_duty
from fedcausal.coordinator.node import Node
from fedcausal.coordinator.searches.engine_preload import preload_engines
from fedcausal.coordinator.searches.plan_standby import follow_derivations
from fedcausal.coordinator.state.records import State


def select_prepared_study(state: State) -> str | None:
    """Return the study of the earliest search that is not paused, preferring an official one."""
    keys = (
        (status.state == "paused", status.settings.kind != "official", status.submitted_at, study.study_name)
        for study in state.iterate_studies()
        for status in (search.status for search in study.iterate_active_searches())
    )
    return key[-1] if (key := min(keys, default=None)) else None


async def prepare_searches(node: Node) -> None:
    started_names: set[str] = set()
    async with asyncio.TaskGroup() as group:
        while True:
            for name in set(node.store.state.list_study_names()) - started_names:
                started_names.add(name)
                group.create_task(_prepare_study(node, name))
            await asyncio.sleep(DUTY_INTERVAL)


async def _prepare_study(node: Node, name: str) -> None:
    def should_follow() -> bool:
        return node.has_remote_leader() and select_prepared_study(node.store.state) == name

    def should_preload() -> bool:
        return should_follow() or (node.is_leading and select_prepared_study(node.store.state) == name)

    services = node.select_study(name).services
    await asyncio.gather(
        repeat_duty(services.follow_searches, should_follow),
        repeat_duty(follow_derivations, services, should_follow),
        repeat_duty(preload_engines, services, should_preload),
    )

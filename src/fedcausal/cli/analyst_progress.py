"""A search's progress on standard error: one line for each phase and change of state."""

import time
from typing import TYPE_CHECKING

from fedcausal.cli.analyst_output import create_console, escape_controls, print_warning

if TYPE_CHECKING:
    from fedcausal.api.endpoints import SearchProgress, SearchStatus

_MAX_NAMED_SITE_COUNT = 4


def describe_progress(progress: "SearchProgress") -> str:
    parts = [progress.phase.replace("_", " ") or "starting"]
    if progress.depth is not None:
        parts[0] += f", depth {progress.depth}"
    if progress.test_count:
        parts.append(f"{progress.test_count:,} tests")
    if progress.edge_count is not None:
        parts.append(f"{progress.edge_count:,} pairs not separated")
    if sites := progress.pending_sites:
        names = ", ".join(sites) if len(sites) <= _MAX_NAMED_SITE_COUNT else f"{len(sites)} sites"
        parts.append(f"waiting for {names}")
    return "; ".join(parts)


class ProgressDisplay:
    """A context manager. A terminal also gets a live line with the current counts."""

    def __init__(self) -> None:
        self._console = create_console(stderr=True)
        self._spinner = self._console.status("") if self._console.is_terminal else None
        self._start_time = time.monotonic()
        # The search returns to earlier phases many times, and each gets one line.
        self._shown_phases: set[str] = set()
        # The line of the current state, or None while the search runs.
        self._shown_state: str | None = None
        self._excluded_sites: set[str] = set()

    def __enter__(self) -> "ProgressDisplay":
        if self._spinner:
            self._spinner.start()
        return self

    def __exit__(self, *exception: object) -> None:
        if self._spinner:
            self._spinner.stop()

    def show_progress(self, progress: "SearchProgress") -> None:
        self._show_text(describe_progress(progress), is_new=progress.phase not in self._shown_phases)
        self._shown_phases.add(progress.phase)
        self._shown_state = None

    def show_status(self, status: "SearchStatus") -> None:
        for site in status.excluded_sites:
            if site.name not in self._excluded_sites:
                self._excluded_sites.add(site.name)
                print_warning(f"site {site.name} is excluded ({site.reason}). {site.detail}")
        if status.state == "running":
            self.show_progress(status.progress)
        else:
            text = f"paused: {status.pause_reason}" if status.state == "paused" else status.state
            self._show_text(text, is_new=text != self._shown_state)
            self._shown_state = text
            # What follows a pause is shown again.
            self._shown_phases.clear()

    def show_step(self, text: str) -> None:
        self._show_text(text, is_new=True)

    def show_outage(self, error: Exception) -> None:
        text = "the search's state is unknown: the cluster is unavailable"
        self._show_text(f"{text} ({error})", is_new=text != self._shown_state)
        self._shown_state = text
        self._shown_phases.clear()

    def _show_text(self, text: str, is_new: bool) -> None:
        from rich.text import Text

        text = escape_controls(text)
        if self._spinner:
            self._spinner.update(Text(text))
        if is_new:
            self._console.print(f"{time.monotonic() - self._start_time:7.1f} s  {text}", style="dim")

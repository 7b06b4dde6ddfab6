from fedcausal.api.endpoints import SearchStatus
from fedcausal.cli.analyst_progress import ProgressDisplay
from fedcausal.protocol.progress import SearchProgress
from fedcausal.protocol.settings import SearchSettings


def build_status(state, phase="", pause_reason=""):
    return SearchStatus(
        search_id="first",
        state=state,
        settings=SearchSettings(),
        submitted_by="alice",
        submitted_at=0.0,
        progress=SearchProgress(phase),
        pause_reason=pause_reason,
    )


def list_printed_lines(capsys, statuses):
    with ProgressDisplay() as display:
        for status in statuses:
            display.show_status(status)
    return [line.split(" s  ")[1] for line in capsys.readouterr().err.splitlines()]


def test_each_phase_and_state_is_printed_once(capsys):
    phases = [build_status("running", phase) for phase in ("order", "order", "support", "order", "queued")]
    statuses = [build_status("queued"), build_status("queued"), *phases, build_status("published")]
    assert list_printed_lines(capsys, statuses) == ["queued", "order", "support", "queued", "published"]


def test_each_pause_and_the_phase_after_it_are_printed(capsys):
    running, paused = build_status("running", "order"), build_status("paused", pause_reason="no quorum")
    statuses = [running, paused, paused, running, paused, build_status("paused", pause_reason="no budget")]
    expected = ["order", "paused: no quorum", "order", "paused: no quorum", "paused: no budget"]
    assert list_printed_lines(capsys, statuses) == expected

"""An analyst who submits fits on a graph, repeats them, and reads their statuses and effects."""

import time
from collections.abc import Callable, Sequence

from checker.analyst import Analyst
from checker.wire import Json

# By exposure and outcome: the covariates, and the coefficient in `checker.study`, as a difference or a ratio.
# Pooling the sites would give each pair of planted variables a strong effect.
TRUE_EFFECTS = {
    ("linked_value_0", "linked_value_1"): (["planted_prevalence"], 0.5),
    ("linked_value_1", "linked_value_2"): (["linked_value_0"], 0.05),
    ("planted_gain", "planted_prevalence"): (["linked_value_1"], 1.0),
    ("planted_prevalence", "planted_gain"): (["linked_level_0"], 0.0),
    ("linked_value_2", "planted_prevalence"): (["planted_gain"], 1.0),
    ("planted_prevalence", "linked_value_1"): (["linked_level_1"], 0.0),
}
# Of a year's allowance. A larger share starts a new fit of a question, and all of them exceed the allowance.
_SHARES = (0.08, 0.12, 0.2)
_SUBMISSION_PROBABILITY = 0.5
_SUBMISSION_TIMEOUT = 1.5
FINAL_FIT_STATES = "finished", "failed"
_POLL_INTERVAL = 0.5


class FitLoad:
    def __init__(
        self, analyst: Analyst, search_id: str = "latest", shares: Sequence[float] = _SHARES
    ) -> None:
        self._analyst, self._search_id, self._shares = analyst, search_id, shares
        # By fit id: the path of its graph, and its question.
        self._fits: dict[str, tuple[str, Json]] = {}

    def send_requests(self, urls: Sequence[str]) -> None:
        """A submission is repeated for a short time only, so that some have no known outcome."""
        analyst, choose = self._analyst, self._analyst.random.choice
        if analyst.random.random() < _SUBMISSION_PROBABILITY:
            self._submit_fit(urls)
        analyst.send_request(choose(urls), "GET", "/v1/fits")
        if self._fits:
            analyst.send_request(choose(urls), "GET", f"/v1/fits/{(fit_id := choose([*self._fits]))}")
            graph_path, question = self._fits[fit_id]
            analyst.send_request(choose(urls), "POST", f"{graph_path}/effects", question)

    def finish(self, get_urls: Callable[[], Sequence[str]], get_deadline: Callable[[], float]) -> None:
        analyst = self._analyst
        while time.time() < get_deadline():
            statuses = analyst.retry_request("GET", "/v1/fits", deadline=time.time() + 5, urls=get_urls())
            if statuses is not None and all(status["state"] in FINAL_FIT_STATES for status in statuses):
                break
            time.sleep(_POLL_INTERVAL)
        for url in get_urls():
            for graph_path, question in self._fits.values():
                analyst.send_request(url, "POST", f"{graph_path}/effects", question)

    def _submit_fit(self, urls: Sequence[str]) -> None:
        analyst, deadline = self._analyst, time.time() + _SUBMISSION_TIMEOUT
        path = f"/v1/graphs/{self._search_id}"
        if published := analyst.retry_request("GET", path, deadline=deadline, urls=urls):
            (exposure, outcome), (given, _) = analyst.random.choice([*TRUE_EFFECTS.items()])
            question = {"exposure": exposure, "outcome": outcome, "given": given}
            body = {"effects": [question], "share": analyst.random.choice(self._shares)}
            graph_path = f"/v1/graphs/{published['search_id']}"
            estimate = analyst.retry_request("POST", f"{graph_path}/fits", body, deadline=deadline, urls=urls)
            for status in estimate["fits"] if estimate else ():
                self._fits[status["fit_id"]] = graph_path, question

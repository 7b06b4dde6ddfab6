"""Variables and knowledge that a user gives are applied or refused, never dropped."""

import pytest

from fedcausal.discovery.knowledge.tetrad_format import parse_tetrad_knowledge
from fedcausal.protocol.settings import SearchSettings, Thresholds, override_settings
from tests.support.commands import run_command


@pytest.mark.parametrize("command", [("search", "submit"), ("run", "study")])
@pytest.mark.parametrize("option", ["--variables", "--knowledge"])
def test_repeated_option_is_refused(command, option):
    result = run_command(*command, option, "a", f"{option}=b")
    assert result.exit_code == 2 and "more than once" in result.stderr


def test_repeated_key_of_knowledge_is_refused(tmp_path):
    (tmp_path / "k.json").write_text('{"required": [["a", "b"]], "required": [["c", "d"]]}')
    result = run_command("search", "submit", "--knowledge", tmp_path / "k.json")
    assert result.exit_code == 2 and "'required' appears twice" in result.stderr


def test_name_that_starts_like_a_comment():
    knowledge = parse_tetrad_knowledge("/knowledge\n# A comment\nrequiredirect\n#drugs falls\n#---\n")
    assert knowledge.required == (("#drugs", "falls"),)


def test_keyword_for_a_group_of_settings_drops_no_earlier_keyword():
    settings = override_settings(
        SearchSettings(),
        alpha=0.001,
        required_variables=["age"],
        thresholds=Thresholds(min_effect=0.01),
        quorum={"site_fraction": 0.5},
    )
    assert settings.thresholds == Thresholds(alpha=0.001, min_effect=0.01)
    assert (settings.quorum.site_fraction, settings.quorum.required_variables) == (0.5, ("age",))

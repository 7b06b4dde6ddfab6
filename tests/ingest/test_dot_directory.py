"""An export's directory has its mapping file and its row count, however its path is spelled."""

from pathlib import Path

import pytest

from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import load_table
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.errors import InputError


def test_directory_named_by_a_dot_has_the_files_beside_it(tmp_path, monkeypatch):
    dictionary = build_dictionary([Variable("x", "continuous")])
    (tmp_path / "north").mkdir()
    (tmp_path / "north/part.csv").write_text("x\n1\n2\n")
    (tmp_path / "north.mapping.toml").write_text("variables.x.scale = 10\n")
    monkeypatch.chdir(tmp_path / "north")
    assert load_table(open_source(Path(), dictionary)).columns["x"].tolist() == [10, 20]
    (tmp_path / "north.rowcount").write_text("6000\n")
    with pytest.raises(InputError, match=r"6,?000"):
        load_table(open_source(Path(), dictionary))

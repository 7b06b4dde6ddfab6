"""Write a report or a dossier, and return its URL."""

from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.roster import Roster
from fedcausal.web.dossier import render_dossier
from fedcausal.web.report import render_report


def build_empty_roster(document):
    return Roster(build_dictionary(Variable(name, "continuous") for name in document.variables), ())


def write_page(path, content):
    path.write_text(content, encoding="utf-8")
    return path.as_uri()


def write_report(directory, document, roster=None, inspector=None):
    content = render_report(document, roster or build_empty_roster(document), inspector)
    return write_page(directory / "report.html", content)


def write_dossier(directory, document, explanation, roster=None):
    content = render_dossier(document, roster or build_empty_roster(document), explanation)
    return write_page(directory / "dossier.html", content)

"""Small graph documents, written by hand."""

from itertools import pairwise

from fedcausal.protocol.graph_document import Edge, GraphDocument, Separation, TestKey
from fedcausal.protocol.settings import SearchSettings

_MARKS = {"-": "tail", "<": "arrow", ">": "arrow", "o": "circle"}

HOSTILE_NAMES = (
    "</script><img src=x onerror=alert(1)>",
    "=1+1",
    "[bold red]x[/]",
    'a "quoted" name\\',
    "a;b, c",
    "a_b__c",
    "größe &amp; 体重",
)


def build_edge(source, marks, target, status="adjacent", **fields):
    return Edge(source, target, _MARKS[marks[0]], _MARKS[marks[2]], status, **fields)


def build_document(edges, never_observed=(), extra_variables=(), **fields):
    """Every pair that is not listed is separated by the empty set."""
    pairs = {frozenset(pair) for pair in [*((edge.source, edge.target) for edge in edges), *never_observed]}
    variables = sorted({*extra_variables, *(name for pair in pairs for name in pair)})
    separated = [Separation(x, y) for x in variables for y in variables if x < y and {x, y} not in pairs]
    defaults = {"roster_version": "r1", "sites": ("s1",), "excluded_sites": (), "settings": SearchSettings()}
    return GraphDocument(
        variables=tuple(variables),
        edges=tuple(edges),
        separated=tuple(separated),
        never_observed=tuple(never_observed),
        **(defaults | fields),
    )


def build_every_mark_document():
    edges = [
        "a --> b",
        "b <-> c",
        "c o-> d",
        "d o-o e",
        "e --o f",
        "f --- g",
        "a <-- g",
        "b <-o e",
        "a o-- d",
    ]
    return build_document([build_edge(*edge.split()) for edge in edges], extra_variables=["isolated"])


def build_undetermined_document():
    edges = [build_edge("a", "-->", "b"), build_edge("b", "o->", "c", "unresolved", status_reason="no power")]
    return build_document(edges, never_observed=[("a", "d")])


def build_supported_document():
    ends = {
        "source_leaning": "arrow",
        "source_support": 0.95,
        "target_leaning": "tail",
        "target_support": 0.62,
    }
    doubt = {"grade": "doubtful", "doubtful_test": TestKey("b", "c", ("a",))}
    return build_document(
        [
            build_edge("a", "<-o", "b", support=0.98, **ends),
            build_edge("b", "o-o", "c", "unresolved", support=0.25, **doubt),
        ]
    )


def build_hostile_document():
    names = sorted(HOSTILE_NAMES)
    return build_document([build_edge(x, "o->", y) for x, y in pairwise(names)])

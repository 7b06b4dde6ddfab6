"""Reads Tetrad's text format for background knowledge."""

import re
from collections.abc import Iterator, Sequence
from itertools import product

from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import Knowledge

_SECTIONS = ("addtemporal", "forbiddirect", "requiredirect", "forbiddengroup", "requiredgroup")
_TIER_LABEL = re.compile(r"(\d{1,9})(\*?)(-?)")
# A name such as #drugs starts no comment.
_COMMENT = re.compile(r"\s*(//|#+(\s|$)|#\W)")
_TOKEN = re.compile(r'"([^"]*)"|([^\s,]+)')
# A group of n causes and m effects expands to n * m edges, each with both names.
MAX_EDGE_COUNT = 250_000
MAX_EDGE_CHARACTER_COUNT = 20_000_000

# A line number and the tokens of that line.
_Line = tuple[int, list[str]]


def parse_tetrad_knowledge(text: str) -> Knowledge:
    sections = _split_sections(text)
    tiers, forbidden_within_tiers = _parse_tiers(sections["addtemporal"])
    return Knowledge(
        tiers=tiers,
        forbidden_within_tiers=forbidden_within_tiers,
        forbidden=_parse_edges(sections["forbiddirect"], sections["forbiddengroup"]),
        required=_parse_edges(sections["requiredirect"], sections["requiredgroup"]),
    )


def _create_error(line_number: int, cause: str) -> InputError:
    return InputError(f"knowledge file, line {line_number}: {cause}")


def _iterate_lines(text: str) -> Iterator[_Line]:
    for line_number, line in enumerate(text.splitlines(), start=1):
        tokens = [quoted or bare for quoted, bare in _TOKEN.findall(line)]
        if tokens and not _COMMENT.match(line):
            yield line_number, tokens


def _split_sections(text: str) -> dict[str, list[_Line]]:
    lines = _iterate_lines(text)
    line_number, tokens = next(lines, (1, [""]))
    if tokens[0].lower() != "/knowledge":
        raise _create_error(line_number, f"expected '/knowledge', found {tokens[0]!r}")
    sections: dict[str, list[_Line]] = {name: [] for name in _SECTIONS}
    section = None
    for line_number, tokens in lines:
        if len(tokens) == 1 and tokens[0].lower() in sections:
            section = sections[tokens[0].lower()]
        elif section is None:
            raise _create_error(line_number, f"expected one of {', '.join(_SECTIONS)}, found {tokens[0]!r}")
        else:
            section.append((line_number, tokens))
    return sections


def _parse_tiers(lines: Sequence[_Line]) -> tuple[tuple[tuple[str, ...], ...], tuple[int, ...]]:
    """Only the order of the tier numbers counts, so files that start at 0 and at 1 read alike."""
    tiers: dict[int, list[str]] = {}
    closed_numbers = set()
    for line_number, (label, *tokens) in lines:
        match = _TIER_LABEL.fullmatch(label)
        if match is None:
            raise _create_error(line_number, f"expected a tier number such as 1 or 1*, found {label!r}")
        if match[3]:
            raise _create_error(
                line_number,
                f"{label!r} lets a tier cause only the next tier, "
                "which an ancestral graph cannot express: remove '-'",
            )
        tiers.setdefault(int(match[1]), []).extend(tokens)
        if match[2]:
            closed_numbers.add(int(match[1]))
    numbers = sorted(tiers)
    return tuple(tuple(tiers[number]) for number in numbers), tuple(
        sorted(map(numbers.index, closed_numbers))
    )


def _check_edge_count(sides: Sequence[_Line]) -> None:
    edge_count = character_count = 0
    for (line_number, causes), (_, effects) in zip(sides[::2], sides[1::2], strict=True):
        edge_count += len(causes) * len(effects)
        character_count += len(effects) * sum(map(len, causes)) + len(causes) * sum(map(len, effects))
        if edge_count > MAX_EDGE_COUNT or character_count > MAX_EDGE_CHARACTER_COUNT:
            raise _create_error(
                line_number,
                f"the edges exceed the limit of {MAX_EDGE_COUNT} edges or {MAX_EDGE_CHARACTER_COUNT} "
                "characters; use tiers, or names with '*'",
            )


def _parse_edges(direct_lines: Sequence[_Line], group_lines: Sequence[_Line]) -> tuple[tuple[str, str], ...]:
    if len(group_lines) % 2:
        raise _create_error(group_lines[-1][0], "a line of causes needs a line of effects after it")
    # Alternately the causes and the effects.
    sides = list(group_lines)
    for line_number, tokens in direct_lines:
        if len(tokens) != 2:
            raise _create_error(line_number, f"expected a cause and an effect, found {len(tokens)} names")
        sides += [(line_number, tokens[:1]), (line_number, tokens[1:])]
    _check_edge_count(sides)
    names = [tokens for _, tokens in sides]
    edges = (
        edge
        for causes, effects in zip(names[::2], names[1::2], strict=True)
        for edge in product(causes, effects)
    )
    return tuple(dict.fromkeys((cause, effect) for cause, effect in edges if cause != effect or "*" in cause))

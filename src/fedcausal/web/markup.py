"""HTML builders. A `str` child is always escaped, so users' text is never parsed as markup."""

import re
from collections.abc import Iterable, Sequence
from html import escape
from typing import TypeAlias

_RTL_LETTER = r"[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc]"
_RTL_WORD = rf"\w*{_RTL_LETTER}(?:{_RTL_LETTER}|[\w\u200c\u200d])*"
_WORD_SEPARATOR = r"(?: ?[-/] ?|[ .:+*])"
# A name from `isolate_name`, or consecutive words that each hold a right-to-left letter. A run must not end
# within a name, whose parts would then be displayed in reverse order. A comma or an arrow ends it.
_RTL_RUN = re.compile(rf"\u2068[^\u2069]*\u2069|{_RTL_WORD}(?:{_WORD_SEPARATOR}{_RTL_WORD})*", re.ASCII)


class Html(str):
    """Markup in which all text is escaped."""


Content: TypeAlias = "str | Iterable[Content] | None"


def join_content(content: Content) -> Html:
    """Flatten `content` and escape its text. None is skipped."""
    if isinstance(content, Html):
        return content
    if not isinstance(content, str):
        return Html("".join(map(join_content, content or ())))
    text = escape(content, quote=False)
    # Without isolation, the bidirectional algorithm displays `A --> B` as `B <-- A` for right-to-left names.
    return Html(text if text.isascii() else _RTL_RUN.sub(r"<bdi>\g<0></bdi>", text))


def create_element(tag: str, *children: Content, **attributes: str | None) -> Html:
    """`class_` stands for the attribute `class`, and `data_x` for `data-x`. None omits an attribute."""
    pairs = (
        f' {name.rstrip("_").replace("_", "-")}="{escape(value)}"'
        for name, value in attributes.items()
        if value is not None
    )
    return Html(f"<{tag}{''.join(pairs)}>{join_content(children)}</{tag}>")


def create_name(name: str) -> Html:
    """Isolate a user's name for something from the direction of the surrounding text."""
    return Html(f"<bdi>{escape(name)}</bdi>")


def create_name_list(names: Iterable[str]) -> Html:
    return Html(", ".join(map(create_name, names)))


def create_badge(text: str, tone: str | None = None) -> Html:
    return create_element("span", text.replace("_", " "), class_="badge", data_tone=tone or text)


def create_paragraphs(texts: Iterable[str], class_name: str | None = None) -> list[Html]:
    return [create_element("p", text, class_=class_name) for text in texts if text]


def create_bullets(items: Sequence[Content], tag: str = "ul") -> Html | None:
    return create_element(tag, (create_element("li", item) for item in items)) if items else None


def create_section(title: Content, *children: Content, class_name: str | None = None) -> Html | None:
    """Return None for a section without content."""
    body = join_content(children)
    return create_element("section", create_element("h3", title), body, class_=class_name) if body else None


def create_row(cell_tag: str, cells: Iterable[Content]) -> Html:
    return create_element("tr", (create_element(cell_tag, cell) for cell in cells))


def create_table(headings: Sequence[str], rows: Content, class_name: str | None = None) -> Html:
    head = create_element("thead", create_row("th", headings))
    return create_element("table", head, create_element("tbody", rows), class_=class_name)

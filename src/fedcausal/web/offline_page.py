"""One HTML file with its style, and any scripts and data. The file makes no request."""

import base64
import gzip
import hashlib
import re
from collections.abc import Sequence
from html import escape
from pathlib import Path

from fedcausal.web.markup import Html

_STATIC_DIRECTORY = Path(__file__).resolve().parent / "static"
_IMPORT_STATEMENT = re.compile(r'^import \{[^}]*\} from "([\w./-]+\.js)";\n', re.MULTILINE)
_PAGE = """<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; img-src data:; \
style-src {style_hash}; script-src {script_hashes}">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{title}</title>
<link rel="icon" href="data:image/svg+xml;base64,{icon}">
<style id="__________cytoscape_stylesheet">{style}</style>
</head>
<body class="{body_class}">
{body}
</body>
</html>
"""
_APP_BODY = """<noscript>This {name} needs JavaScript.
The command fedcausal dossier writes a page that does not.</noscript>
<script id="report-data" type="application/gzip">{data}</script>
{libraries}
<script type="module">{script}</script>"""


def render_static_page(title: str, content: Html) -> str:
    return _render_page(title, "document", content, ())


def render_app_page(name: str, data_json: bytes, library_paths: Sequence[str], title: str) -> str:
    """The entry point is static/`name`.js, which gets `data_json` from `readPageData`."""
    libraries = list(map(_read_asset, library_paths))
    script = _bundle_modules(_STATIC_DIRECTORY / f"{name}.js", set())
    body = _APP_BODY.format(
        name=name,
        # Base64 keeps users' text out of the HTML parser.
        data=_encode_base64(compress_json(data_json)),
        libraries="".join(f"<script>{library}</script>" for library in libraries),
        script=script,
    )
    return _render_page(title, "app", body, [*libraries, script])


def compress_json(content: bytes) -> bytes:
    """`decompressJson` in static/common/page_data.js reads the result, in Base64."""
    return gzip.compress(content, compresslevel=4, mtime=0)


def _render_page(title: str, body_class: str, body: str, scripts: Sequence[str]) -> str:
    style = _read_asset("style.css")
    return _PAGE.format(
        title=escape(title),
        icon=_encode_base64(_read_asset("icon.svg").encode()),
        style=style,
        style_hash=_format_source_hash(style),
        script_hashes=" ".join(map(_format_source_hash, scripts)) or "'none'",
        body_class=body_class,
        body=body,
    )


def _bundle_modules(path: Path, included_paths: set[Path]) -> str:
    """Concatenate a module and its imports. Top-level names are distinct across the app's modules."""
    if path in included_paths:
        return ""
    included_paths.add(path)
    return _IMPORT_STATEMENT.sub(
        lambda match: _bundle_modules((path.parent / match[1]).resolve(), included_paths), _read_asset(path)
    )


def _read_asset(path: str | Path) -> str:
    return (_STATIC_DIRECTORY / path).read_text(encoding="utf-8")


def _format_source_hash(text: str) -> str:
    return f"'sha256-{_encode_base64(hashlib.sha256(text.encode()).digest())}'"


def _encode_base64(content: bytes) -> str:
    return base64.b64encode(content).decode()

"""The status page. It is static and holds no data: its script reads the API with a token."""

import base64
import hashlib
from pathlib import Path
from string import Template


def _read_asset(suffix: str) -> str:
    return Path(__file__).with_suffix(f".{suffix}").read_text("utf-8")


def _format_hash_source(text: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()}'"


_STYLE, _SCRIPT = _read_asset("css"), _read_asset("js")
STATUS_PAGE = Template(_read_asset("html")).substitute(style=_STYLE, script=_SCRIPT).encode()

STATUS_PAGE_HEADERS = {
    "Content-Security-Policy": (
        f"default-src 'none'; script-src {_format_hash_source(_SCRIPT)}; "
        f"style-src {_format_hash_source(_STYLE)}; connect-src 'self'; img-src data:; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "Referrer-Policy": "no-referrer",
}

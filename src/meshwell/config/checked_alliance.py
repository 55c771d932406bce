"""Copies of the alliance files that passed all checks, against which any other file is checked.

`meshwell alliance apply` keeps one beside the installed file. A learner that accepts a file which
was installed in another way keeps one in each directory that it may write, as either can be lost.
"""

import hashlib
from pathlib import Path

import msgspec

from meshwell.config.alliance import Alliance, save_alliance
from meshwell.config.files import PUBLIC_MODE, read_file, write_file
from meshwell.config.marker_location import get_start_marker_path
from meshwell.config.member import MemberConfig
from meshwell.config.succession import check_key_continuity, check_succession
from meshwell.paths import is_present

COPY_FORMAT = "meshwell-checked-alliance/1"


def get_applied_copy_path(alliance_path: Path) -> Path:
    return alliance_path.with_name(f".{alliance_path.name}.applied")


def list_accepted_copy_paths(config_path: Path, config: MemberConfig) -> list[Path]:
    marker_path = get_start_marker_path(config_path, config)
    return [
        marker_path.with_name(f"{marker_path.name}.alliance"),
        config.data_directory / "accepted-alliance.json",
    ]


def save_applied_alliance(alliance: Alliance, path: Path) -> None:
    """Install a file that has passed all checks. A learner does not repeat them."""
    save_alliance(alliance, path)
    save_checked_copy(alliance, get_applied_copy_path(path))


def save_checked_copy(alliance: Alliance, path: Path) -> None:
    body = msgspec.json.encode(alliance)
    write_file(path, _encode_header(body) + b"\n" + body, PUBLIC_MODE)


def _encode_header(body: bytes) -> bytes:
    return f"{COPY_FORMAT} {hashlib.sha256(body).hexdigest()}".encode()


def load_checked_copy(
    config_path: Path, config: MemberConfig, alliance_id: str, *other_paths: Path
) -> Alliance | None:
    """Return the newest intact copy of that alliance."""
    copies = []
    paths = (
        get_applied_copy_path(config.alliance_path),
        *list_accepted_copy_paths(config_path, config),
    )
    for path in filter(is_present, (*paths, *other_paths)):
        header, _, body = read_file(path).partition(b"\n")
        if header == _encode_header(body):
            copies.append(msgspec.json.decode(body, type=Alliance))
    copies = [copy for copy in copies if copy.alliance_id == alliance_id]
    return max(copies, key=lambda copy: copy.version, default=None)


def check_replacement(current: Alliance | None, proposed: Alliance) -> None:
    """Run the checks of `meshwell alliance apply` that need no operator."""
    if proposed == current:
        return
    # Imported here, because a learner whose file was applied never needs this library's memory.
    from meshwell.config.card_signing import verify_alliance

    if current is not None:
        check_succession(current, proposed)
        check_key_continuity(current, proposed)
    verify_alliance(proposed, current.members if current else ())

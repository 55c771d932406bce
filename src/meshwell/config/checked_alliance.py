"""Copies of the alliance files that passed all checks, against which any other file is checked.

`meshwell alliance apply` keeps one beside the installed file. A learner that accepts a file which
was installed in another way keeps one in each directory that it may write, as either can be lost.
It does the same with a signed version, which never replaces the installed file.
"""

import hashlib
from pathlib import Path
from weakref import WeakValueDictionary

import msgspec

from meshwell.config.alliance import Alliance, save_alliance
from meshwell.config.files import PUBLIC_MODE, read_file, write_file
from meshwell.config.marker_location import get_start_marker_path
from meshwell.config.member import MemberConfig, load_member_alliance
from meshwell.config.model_changes import check_started_retirements
from meshwell.config.succession import check_key_continuity, check_succession
from meshwell.paths import is_present

COPY_FORMAT = "meshwell-checked-alliance/1"
# By header. Decoding 5,000 cards again would take 30 ms, and 5 MB that versions otherwise share.
_live_copies: WeakValueDictionary[bytes, Alliance] = WeakValueDictionary()


class _CopyIdentity(msgspec.Struct):
    alliance_id: str
    version: int


def get_applied_copy_path(alliance_path: Path) -> Path:
    return alliance_path.with_name(f".{alliance_path.name}.applied")


def list_accepted_copy_paths(config_path: Path, config: MemberConfig) -> list[Path]:
    marker_path = get_start_marker_path(config_path, config)
    return [
        marker_path.with_name(f"{marker_path.name}.alliance"),
        config.data_directory / "accepted-alliance.json",
    ]


def list_signed_copy_paths(config_path: Path, config: MemberConfig, is_pending: bool) -> list[Path]:
    """A pending version is verified and relayed, but waits for the operator."""
    suffix = "pending" if is_pending else "signed"
    paths = list_accepted_copy_paths(config_path, config)
    return [path.with_name(f"{path.name}.{suffix}") for path in paths]


def save_applied_alliance(alliance: Alliance, path: Path) -> None:
    """Install a file that has passed all checks. A learner does not repeat them."""
    save_alliance(alliance, path)
    save_checked_copy(alliance, get_applied_copy_path(path))


def save_checked_copy(alliance: Alliance, path: Path) -> None:
    body = msgspec.json.encode(alliance)
    _live_copies[header := _encode_header(body)] = alliance
    write_file(path, header + b"\n" + body, PUBLIC_MODE)


def _encode_header(body: bytes) -> bytes:
    return f"{COPY_FORMAT} {hashlib.sha256(body).hexdigest()}".encode()


def load_checked_copy(
    config_path: Path, config: MemberConfig, alliance_id: str, *other_paths: Path
) -> Alliance | None:
    """Return the newest intact copy of that alliance."""
    paths = (
        get_applied_copy_path(config.alliance_path),
        *list_accepted_copy_paths(config_path, config),
        *list_signed_copy_paths(config_path, config, is_pending=False),
    )
    return _load_newest_copy([*paths, *other_paths], alliance_id)


def load_pending_copy(
    config_path: Path, config: MemberConfig, current: Alliance
) -> Alliance | None:
    paths = list_signed_copy_paths(config_path, config, is_pending=True)
    pending = _load_newest_copy(paths, current.alliance_id)
    return pending if pending and pending.version > current.version else None


def select_applied_alliance(installed: Alliance, checked_copy: Alliance | None) -> Alliance:
    if checked_copy and checked_copy.approvers and checked_copy.version > installed.version:
        return checked_copy
    return installed


def load_applied_alliance(config_path: Path, config: MemberConfig) -> Alliance:
    """Return the installed file, or the later signed version that the learner has applied."""
    installed = load_member_alliance(config)
    checked_copy = load_checked_copy(config_path, config, installed.alliance_id)
    return select_applied_alliance(installed, checked_copy)


def _load_newest_copy(paths: list[Path], alliance_id: str) -> Alliance | None:
    newest_version, newest_header, newest_body = 0, b"", b""
    for path in filter(is_present, paths):
        header, _, body = read_file(path).partition(b"\n")
        if header != newest_header and header == _encode_header(body):
            identity = msgspec.json.decode(body, type=_CopyIdentity)
            if identity.alliance_id == alliance_id and identity.version > newest_version:
                newest_version, newest_header, newest_body = identity.version, header, body
    if not newest_version:
        return None
    return _live_copies.get(newest_header) or msgspec.json.decode(newest_body, type=Alliance)


def check_replacement(current: Alliance | None, proposed: Alliance) -> None:
    """Run the checks of `meshwell alliance apply` that need no operator."""
    if proposed == current:
        return
    # Imported here, because a learner whose file was applied never needs this library's memory.
    from meshwell.config.card_signing import verify_alliance

    if current is not None:
        check_succession(current, proposed)
        check_started_retirements(current, proposed)
        check_key_continuity(current, proposed)
    verify_alliance(proposed, current.members if current else ())

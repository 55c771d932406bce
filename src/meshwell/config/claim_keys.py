"""The secrets with which two copies of one member recognize each other.

Each private key gives one. A rotation keeps the old key's secret in a file, because the old key may
be deleted while the roster lists it, and a copy from before the rotation has no other.
"""

import base64
import hmac
import re
from pathlib import Path
from typing import NamedTuple

from meshwell.config.alliance import Alliance
from meshwell.config.files import SECRET_MODE, read_file, write_file
from meshwell.config.member import MemberConfig
from meshwell.config.validation import ConfigError
from meshwell.paths import is_present

# DER: the length and version of a PKCS #8 key; then the Ed25519 identifier and two string headers.
_PKCS8_HEADER, _SEED_PREFIX = bytes.fromhex("302e020100"), bytes.fromhex("300506032b657004220420")
_SEED_BYTES = 32


class ClaimKeys(NamedTuple):
    listed: tuple[bytes, ...]  # of the keys in the member's roster entry, oldest first
    # A copy with an older roster accepts these. They may be stolen, so they never stop this copy.
    withdrawn: tuple[bytes, ...] = ()


def load_claim_keys(config: MemberConfig, alliance: Alliance) -> ClaimKeys:
    paths = _list_key_paths(config, alliance)
    keys = tuple(_derive_claim_key(path, alliance) for path in paths if path)
    previous_path = get_previous_claim_key_path(config.key_path)
    if not is_present(previous_path) or (previous_key := read_file(previous_path)) in keys:
        return ClaimKeys(keys)
    if paths[0]:
        return ClaimKeys(keys, (previous_key,))
    return ClaimKeys((previous_key, *keys))


def save_previous_claim_key(config: MemberConfig, alliance: Alliance, new_key_path: Path) -> None:
    """Call before the member file switches from its key to `new_key_path`."""
    if not new_key_path.samefile(config.key_path):  # or an interrupted call has switched it
        claim_key = _derive_claim_key(config.key_path, alliance)
        write_file(get_previous_claim_key_path(new_key_path), claim_key, SECRET_MODE)


def get_previous_claim_key_path(key_path: Path) -> Path:
    return key_path.with_name("previous-claim.key")


def _list_key_paths(config: MemberConfig, alliance: Alliance) -> list[Path | None]:
    """Return the file of each key in the member's roster entry, or None if it is deleted."""
    certificates = alliance.get_member(config.member_id).certificates
    paths = {read_file(config.certificate_path): config.key_path}
    if len(certificates) > 1:
        for path in config.certificate_path.parent.glob("certificate-*.pem"):
            if is_present(key_path := path.with_name(path.name.replace("certificate", "key"))):
                paths.setdefault(read_file(path), key_path)
    return [paths.get(certificate.encode()) for certificate in certificates]


def _derive_claim_key(key_path: Path, alliance: Alliance) -> bytes:
    # A member may use one key in two alliances, whose learners are not copies of each other.
    return hmac.digest(_read_canonical_pem(key_path), alliance.alliance_id.encode(), "sha256")


def _read_canonical_pem(key_path: Path) -> bytes:
    """Return the key as `meshwell init` writes it, whichever tool has saved it since."""
    match = re.search(rb"BEGIN PRIVATE KEY-----([^-]+)", read_file(key_path))
    der = base64.b64decode(match[1]) if match else b""
    if not (seed := der.partition(_SEED_PREFIX)[2][:_SEED_BYTES]):
        raise ConfigError(f"{key_path}: not an unencrypted Ed25519 key in PEM")
    body = base64.b64encode(_PKCS8_HEADER + _SEED_PREFIX + seed)
    return b"-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n" % body

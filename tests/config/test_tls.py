import contextlib
import ssl

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from meshwell.config import PROBE_PROTOCOL, ConfigError, ConfigWatcher, PeerIdentityError
from meshwell.config.application import install_alliance
from meshwell.config.building import build_next_version
from meshwell.config.card_updates import begin_key_rotation, finish_key_rotation
from meshwell.config.key_loading import load_private_key
from meshwell.config.keys import (
    NOT_VALID_AFTER,
    NOT_VALID_BEFORE,
    _create_builder,
    create_certificate,
    parse_certificate,
)
from meshwell.config.member_edits import update_member_file
from tests.config.support import create_alliance, distribute_alliance, get_config_path

ALDER, BIRCH, CEDAR = range(3)


@pytest.fixture
def alliance(tmp_path):
    return create_alliance(tmp_path)


def load_tls(root, member_id):
    return ConfigWatcher(get_config_path(root, member_id)).tls


def run_handshake(client_context, server_hostname, server_context):
    """Return both ends after an in-memory handshake, or raise the first ssl.SSLError."""
    upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(downstream, upstream, server_hostname=server_hostname)
    server = server_context.wrap_bio(upstream, downstream, server_side=True)
    for connection in (client, server) * 2:  # A HelloRetryRequest adds a round trip.
        with contextlib.suppress(ssl.SSLWantReadError):
            connection.do_handshake()
    client.do_handshake()
    server.do_handshake()
    return client, server


def connect_members(client_tls, slot, server_tls):
    context = client_tls.get_client_context(slot)
    return run_handshake(context, client_tls.server_hostname, server_tls.server_context)


def test_members_identify_each_other_over_tls_1_3(tmp_path, alliance):
    alder, birch = load_tls(tmp_path, "alder"), load_tls(tmp_path, "birch")
    client, server = connect_members(alder, BIRCH, birch)
    assert (alder.identify_peer(client).id, birch.identify_peer(server).id) == ("birch", "alder")
    assert (client.version(), server.selected_alpn_protocol()) == ("TLSv1.3", None)
    probe_context = alder.create_probe_context(BIRCH)
    _, server = run_handshake(probe_context, alder.server_hostname, birch.server_context)
    assert server.selected_alpn_protocol() == PROBE_PROTOCOL


@pytest.mark.parametrize("group", ["prime256v1", "secp384r1", "secp521r1"])
def test_listener_may_restrict_the_key_exchange_group(tmp_path, alliance, group):
    """A host's OpenSSL policy can do that, so a dialer must offer every group of its own policy."""
    alder, birch = load_tls(tmp_path, "alder"), load_tls(tmp_path, "birch")
    birch.server_context.set_ecdh_curve(group)
    assert birch.identify_peer(connect_members(alder, BIRCH, birch)[1]).id == "alder"


def test_another_member_at_the_dialed_address_is_refused(tmp_path, alliance):
    with pytest.raises(ssl.SSLCertVerificationError):
        connect_members(load_tls(tmp_path, "alder"), BIRCH, load_tls(tmp_path, "cedar"))


@pytest.mark.parametrize("server_hostname", ["slot-2", "slot-1", "slot-99", "other", None])
def test_client_must_name_its_own_slot(tmp_path, alliance, server_hostname):
    context = load_tls(tmp_path, "alder").get_client_context(BIRCH)
    with pytest.raises(ssl.SSLError, match=r"CERTIFICATE_VERIFY_FAILED|CALLBACK_FAILED"):
        run_handshake(context, server_hostname, load_tls(tmp_path, "birch").server_context)


def test_certificate_issued_by_a_member_is_refused(tmp_path, alliance):
    """Even a certificate for the member's own key fails unless it is the pinned one."""
    watcher = ConfigWatcher(get_config_path(tmp_path, "alder"))
    private_key = load_private_key(watcher.config.key_path)
    pinned_pem = alliance.members[ALDER].certificates[0]
    issued = (
        x509.CertificateBuilder()
        .subject_name(x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "unlisted")]))
        .issuer_name(x509.load_pem_x509_certificate(pinned_pem.encode()).subject)
        .public_key(private_key.public_key())
        .serial_number(2)
        .not_valid_before(NOT_VALID_BEFORE)
        .not_valid_after(NOT_VALID_AFTER)
        .sign(private_key, None)
    )
    chain_path = tmp_path / "chain.pem"
    chain_path.write_bytes(issued.public_bytes(Encoding.PEM) + pinned_pem.encode())
    context = watcher.tls.get_client_context(BIRCH)
    context.load_cert_chain(chain_path, watcher.config.key_path)
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(context, "slot-0", load_tls(tmp_path, "birch").server_context)


def test_only_the_canonical_certificate_is_valid_in_a_card():
    private_key = Ed25519PrivateKey.generate()
    certificate = create_certificate(private_key)
    assert parse_certificate(certificate) == private_key.public_key()
    builder = _create_builder(private_key.public_key())
    name = x509.SubjectAlternativeName([x509.DNSName("birch.example")])
    variants = [
        builder.add_extension(name, critical=False).sign(private_key, None),
        builder.sign(Ed25519PrivateKey.generate(), None),
    ]
    texts = [variant.public_bytes(Encoding.PEM).decode() for variant in variants]
    for text in [*texts, certificate + create_certificate(Ed25519PrivateKey.generate()), "text"]:
        with pytest.raises(ConfigError, match="certificate"):
            parse_certificate(text)


def test_blocked_member_fails_handshake_and_loses_open_link(tmp_path, alliance):
    alder = load_tls(tmp_path, "alder")
    _, server = connect_members(alder, BIRCH, load_tls(tmp_path, "birch"))
    update_member_file(get_config_path(tmp_path, "birch"), {"blocked_members": ["alder"]})
    birch = load_tls(tmp_path, "birch")
    with pytest.raises(PeerIdentityError):
        birch.identify_peer(server)
    with pytest.raises(ssl.SSLError, match="CALLBACK_FAILED"):
        connect_members(alder, BIRCH, birch)


def test_rotation_overlaps_and_then_retires_the_old_key(tmp_path, alliance):
    alder_path = get_config_path(tmp_path, "alder")
    old_alder = load_tls(tmp_path, "alder")
    second = build_next_version(alliance, [begin_key_rotation(alder_path)])
    with pytest.raises(ConfigError, match="does not list the new key"):
        finish_key_rotation(alder_path)
    distribute_alliance(tmp_path, second)
    third = build_next_version(second, [finish_key_rotation(alder_path)])
    new_alder, birch = load_tls(tmp_path, "alder"), load_tls(tmp_path, "birch")
    for alder in (old_alder, new_alder):
        assert birch.identify_peer(connect_members(alder, BIRCH, birch)[1]).id == "alder"
        assert birch.identify_peer(connect_members(birch, ALDER, alder)[0]).id == "alder"
    distribute_alliance(tmp_path, third)
    birch = load_tls(tmp_path, "birch")
    assert birch.identify_peer(connect_members(new_alder, BIRCH, birch)[1]).id == "alder"
    with pytest.raises(ssl.SSLCertVerificationError):
        connect_members(old_alder, BIRCH, birch)


def test_invalid_roster_certificate_affects_that_member_only(tmp_path, alliance):
    damaged_entry = replace(alliance.members[CEDAR], certificates=("text",))
    for member_id in ("alder", "birch"):
        install_alliance(
            get_config_path(tmp_path, member_id),
            replace(alliance, members=(*alliance.members[:2], damaged_entry)),
        )
    alder = load_tls(tmp_path, "alder")
    connect_members(alder, BIRCH, load_tls(tmp_path, "birch"))
    with pytest.raises(PeerIdentityError, match="cedar"):
        alder.get_client_context(CEDAR)


def test_handshake_reads_no_file(tmp_path, alliance):
    """It runs on the event loop, which a stalled disk must not block."""
    alder, birch = load_tls(tmp_path, "alder"), load_tls(tmp_path, "birch")
    for path in tmp_path.rglob("*.pem"):
        path.unlink()
    client, server = connect_members(alder, BIRCH, birch)
    assert (alder.identify_peer(client).id, birch.identify_peer(server).id) == ("birch", "alder")

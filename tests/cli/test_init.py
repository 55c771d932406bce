import os
import pty
import ssl
import subprocess

import pytest

from meshwell.config import ShareDelays, load_member_config
from tests.cli.members import MESHWELL, run_meshwell
from tests.config.test_tls import run_handshake

INIT = ("init", "alder", "--address", "alder.example:7400", "--declared-rate", "20")
DAY_S = 86_400


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ((), ShareDelays(60, 60, DAY_S)),
        (("--feed", "Nightly", "--report-feed", "live"), ShareDelays(5 * DAY_S, 5 * DAY_S, 60)),
    ],
)
def test_feed_sets_the_share_delays(tmp_path, options, expected):
    run_meshwell(*INIT, *options, cwd=tmp_path)
    config = load_member_config(tmp_path / "member.toml")
    assert (config.share_delay_s, config.is_test_member) == (expected, False)
    assert config.api_url == "http://127.0.0.1:7401"


def test_terminal_user_is_asked_for_the_feeds(tmp_path):
    controller, terminal = pty.openpty()
    try:
        os.write(controller, b"hourly\nweekly\n")
        subprocess.run(
            [*MESHWELL, *INIT], cwd=tmp_path, stdin=terminal, stdout=terminal, check=True
        )
    finally:
        os.close(controller)
        os.close(terminal)
    expected = ShareDelays(10_800, 10_800, 7 * DAY_S)
    assert load_member_config(tmp_path / "member.toml").share_delay_s == expected


@pytest.mark.parametrize("is_added_later", [False, True])
def test_strict_client_accepts_the_api_certificate_for_its_hosts(tmp_path, is_added_later):
    if is_added_later:
        run_meshwell(*INIT, cwd=tmp_path)
        run_meshwell("card", "api-certificate", "api.example", "192.0.2.1", cwd=tmp_path)
    else:
        options = ("--api-listen", "192.0.2.1:7401", "--api-host", "api.example")
        assert "api-certificate.pem" in run_meshwell(*INIT, *options, cwd=tmp_path).stdout
    config = load_member_config(tmp_path / "member.toml")
    assert config.api_url.startswith("https://")
    assert config.api_key_path.stat().st_mode & 0o077 == 0
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(config.api_certificate_path, config.api_key_path)
    client_context = ssl.create_default_context(cafile=config.api_certificate_path)
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT
    for host in ("api.example", "192.0.2.1", "localhost", "127.0.0.1", "::1"):
        run_handshake(client_context, host, server_context)
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(client_context, "other.example", server_context)

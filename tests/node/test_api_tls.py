"""The member API over TLS, through the client, the commands and other programs."""

import asyncio
import contextlib
import json
import socket
import ssl
import subprocess

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from meshwell.cli import root_command
from meshwell.client import AsyncClient, Client, ClientError, Scorer, TransportError
from meshwell.config import ConfigError, load_member_config
from meshwell.config.api_certificate import generate_api_certificate
from meshwell.config.member_edits import update_member_file
from meshwell.features import MAX_BODY_BYTES, MAX_ROW_COUNT
from meshwell.node.api_tls import create_api_tls_context
from meshwell.node.http_connection import HEAD_TIMEOUT_S
from meshwell.node.http_server import MAX_CONNECTION_COUNT
from meshwell.operations import run_checks
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.node.support import connect_api, encode_request, generate_rows, read_events, read_reply
from tests.programs import find_program
from tests.waiting import wait_until


@pytest.fixture(scope="module")
def member(tmp_path_factory):
    settings = ClusterSettings(declared_rates=(1500.0,) * 2)
    with Cluster(tmp_path_factory.mktemp("tls"), settings) as cluster:
        member = cluster.members[0]
        config = update_member_file(
            member.config, generate_api_certificate(member.config.parent, "127.0.0.1:1", [])
        )
        cluster.start()
        with Client.from_config(config) as client:
            wait_until(client.is_ready)
        yield member
        assert not read_events(member, "callback_failed")


@pytest.fixture
def config(member):
    return load_member_config(member.config)


def test_both_clients_ingest_and_score(config):
    async def score_rows():
        async with AsyncClient.from_config(config) as client:
            return await asyncio.gather(
                *(client.score(generate_rows(size)) for size in range(1, 30))
            )

    assert config.api_url.startswith("https://")
    with Client.from_config(config, timeout_s=60) as client:
        client.create_producer("p").send(generate_rows(MAX_ROW_COUNT))
        assert client.get_status()["transaction_count"] == MAX_ROW_COUNT
    assert [len(item.probabilities) for item in asyncio.run(score_rows())] == list(range(1, 30))


def test_untrusted_certificate_and_plain_http_get_no_answer(config):
    with pytest.raises(ClientError, match=r"not trusted.*ca_path") as caught:
        Client(config.api_url, ingest_token=config.tokens.ingest).create_producer("p")
    assert not isinstance(caught.value, TransportError)  # which would have been retried
    assert not Client(config.api_url.replace("https", "http")).is_ready()


def test_command_needs_no_member_file(config, tmp_path):
    path = tmp_path / "snapshot.json"
    arguments = ["snapshot", "export", str(path), "--api-url", config.api_url]
    arguments += ["--api-certificate", str(config.api_certificate_path)]
    assert "MESHWELL_MONITOR_TOKEN" in CliRunner().invoke(root_command, arguments).output
    environment = {"MESHWELL_MONITOR_TOKEN": config.tokens.monitor}
    CliRunner().invoke(root_command, arguments, env=environment, catch_exceptions=False)
    assert 0 < Scorer(path).score_row(generate_rows(1)[0]) < 1


def test_curl_trusts_the_certificate_file(config):
    command = [find_program("curl"), "--silent", "--noproxy", "*", f"{config.api_url}/readyz"]
    output = subprocess.check_output([*command, "--cacert", config.api_certificate_path])
    assert json.loads(output) == {}


def test_refusal_reaches_a_client_that_sends_its_whole_body_first(member, config):
    context = ssl.create_default_context(cafile=config.api_certificate_path)
    body = bytes(MAX_BODY_BYTES + 1)
    with context.wrap_socket(connect_api(member), server_hostname="localhost") as connection:
        connection.sendall(encode_request("POST", "/v1/score", config.tokens.score, body))
        assert read_reply(connection).status == 413


def test_500_simultaneous_connections_are_all_served(member, config):
    """Every connection is open before the first handshake begins."""
    context = ssl.create_default_context(cafile=config.api_certificate_path)

    async def read_status_line(connection):
        reader, writer = await asyncio.open_connection(
            sock=connection, ssl=context, server_hostname="localhost"
        )
        writer.write(encode_request("GET", "/v1/producers/p", config.tokens.ingest))
        return await reader.readline(), writer

    async def read_status_lines():
        connections = [connect_api(member) for _ in range(500)]
        results = await asyncio.gather(*map(read_status_line, connections))
        for _, writer in results:
            writer.transport.abort()
        return [line for line, _ in results]

    assert asyncio.run(read_status_lines()) == [b"HTTP/1.1 200 OK\r\n"] * 500


def test_silent_handshakes_lock_nobody_out(member, config):
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(connect_api(member)) for _ in range(MAX_CONNECTION_COUNT + 20)
        ]
        assert stack.enter_context(Client.from_config(config)).is_ready()
        for connection in connections[:20]:
            connection.settimeout(HEAD_TIMEOUT_S / 2)
            assert connection.recv(1) == b""


def test_plain_http_off_loopback_and_unusable_keys_are_refused(config):
    plain = replace(config, api_certificate_path=None, api_key_path=None)
    with socket.socket() as unbound:  # Its address is the wildcard.
        with pytest.raises(ConfigError, match="requires TLS"):
            create_api_tls_context(plain, unbound)
        for key_path in (config.key_path, config.alliance_path, config.data_directory / "absent"):
            with pytest.raises(ConfigError, match=key_path.name):
                create_api_tls_context(replace(config, api_key_path=key_path), unbound)


def issue_certificate(directory, name, issuer=None):
    """Write NAME.key, and NAME.pem with the certificate and then its issuers'."""
    command = [find_program("openssl"), "req", "-x509", "-newkey", "ed25519", "-nodes"]
    command += ["-subj", f"/CN={name}", "-addext", "subjectAltName=DNS:learner.example"]
    command += ["-keyout", f"{name}.key"]
    command += ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []
    chain = subprocess.check_output(command, cwd=directory)
    chain += (directory / f"{issuer}.pem").read_bytes() if issuer else b""
    (directory / f"{name}.pem").write_bytes(chain)


def test_member_file_pins_a_certificate_that_lacks_the_local_address(tmp_path):
    def get_learner_messages():
        return [item.message for item in run_checks(path) if item.subject == "learner"]

    with Cluster(tmp_path, ClusterSettings(declared_rates=(1500.0,) * 2)) as cluster:
        path = cluster.members[0].config
        issuers = {"root": None, "issuer": "root", "own": "issuer", "other": "issuer"}
        for name, issuer in issuers.items():
            issue_certificate(path.parent, name, issuer)
        settings = {"api_certificate_path": "own.pem", "api_key_path": "own.key"}
        config = update_member_file(path, settings)
        cluster.start()
        with Client.from_config(config) as client:
            wait_until(client.is_ready)
        assert "of 2 members" in get_learner_messages()[0]
        update_member_file(path, {"api_certificate_path": "other.pem"})
        [message] = get_learner_messages()
        assert "is not trusted" in message

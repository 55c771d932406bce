import io
import resource
import subprocess
import tarfile

import pyrage
import pytest

from meshwell.config import load_member_config
from meshwell.operations import BackupError, encrypted_backup, restore_backup
from meshwell.operations.backup import stage_output, verify_backup
from meshwell.operations.encrypted_backup import create_encrypted_backup, decrypt_backup
from tests.cli.members import MESHWELL, run_meshwell
from tests.operations.ledgers import append_batches
from tests.programs import find_program

ROWS = b"private rows " * 20_000


@pytest.fixture
def identity(tmp_path):
    identity = pyrage.x25519.Identity.generate()
    (tmp_path / "key.txt").write_text(f"# a comment\r\n{identity}\r\n")
    return identity


@pytest.fixture
def archive_path(tmp_path, config_path, data_directory, backup_directory, identity):
    append_batches(data_directory, [ROWS])
    path = tmp_path / "volume" / "monday.age"
    other_key = pyrage.x25519.Identity.generate().to_public()
    keys = "--encrypt-to", other_key, "--encrypt-to", identity.to_public()
    run_meshwell("backup", path, *keys, cwd=config_path.parent)
    return path


def test_archive_hides_its_content_and_restores(tmp_path, config_path, archive_path):
    config = load_member_config(config_path)
    for secret in (ROWS[:26], config.tokens.score.encode(), b"PRIVATE KEY", b"alder"):
        assert secret not in archive_path.read_bytes()
    assert list(archive_path.parent.iterdir()) == [archive_path]
    assert not list(config.data_directory.glob(".restore*"))
    run_meshwell("decrypt", archive_path, "plain", "--identity", "key.txt", cwd=tmp_path)
    append_batches(config.data_directory, [b"after the backup"])
    assert not any(path.stat().st_mode & 0o077 for path in tmp_path.glob("plain/*/*"))
    assert restore_backup(config_path, tmp_path / "plain", lambda: 4).manifest.member_id == "alder"
    assert append_batches(config.data_directory, []) == [b"first", b"second", ROWS]


def test_age_and_tar_read_the_archive(tmp_path, archive_path):
    content = subprocess.check_output(
        [find_program("age"), "--decrypt", "--identity", tmp_path / "key.txt", archive_path]
    )
    (directory := tmp_path / "plain").mkdir()
    subprocess.run(["tar", "--extract", "--directory", directory], input=content, check=True)
    verify_backup(directory)


@pytest.mark.usefixtures("backup_directory")
def test_plain_copy_is_never_on_the_archive_s_volume(tmp_path, config_path, identity, monkeypatch):
    def create_backup(config_path, directory, on_warning):
        directories.append(directory)
        return original_function(config_path, directory, on_warning)

    directories, original_function = [], encrypted_backup.create_backup
    monkeypatch.setattr(encrypted_backup, "create_backup", create_backup)
    create_encrypted_backup(config_path, tmp_path / "a.age", [str(identity.to_public())], print)
    assert directories[0].is_relative_to(config_path.parent / "data")


@pytest.mark.parametrize("offset", [0, 100, 70_000, -70_000, -100, -1])
@pytest.mark.parametrize("is_truncated", [False, True])
def test_damaged_archive_leaves_no_directory(tmp_path, archive_path, offset, is_truncated):
    content = bytearray(archive_path.read_bytes())
    content[offset] ^= 1
    archive_path.write_bytes(content[:offset] if is_truncated else content)
    with pytest.raises(BackupError, match="cannot decrypt"):
        decrypt_backup(archive_path, tmp_path / "key.txt", tmp_path / "output" / "plain")
    assert not list((tmp_path / "output").iterdir())


def test_wrong_keys_are_named(tmp_path, config_path, archive_path, identity):
    (key_path := tmp_path / "other.txt").write_text(str(pyrage.x25519.Identity.generate()))
    with pytest.raises(BackupError, match="No matching keys"):
        decrypt_backup(archive_path, key_path, tmp_path / "plain")
    with pytest.raises(BackupError, match="expected a private key"):
        decrypt_backup(archive_path, config_path, tmp_path / "plain")
    with pytest.raises(BackupError, match="expected a public key") as error:
        create_encrypted_backup(config_path, tmp_path / "b.age", [str(identity)], print)
    assert str(identity) not in str(error.value)
    with pytest.raises(BackupError, match="already exists"):
        create_encrypted_backup(config_path, archive_path, [str(identity.to_public())], print)


def test_panic_of_the_library_fails_the_backup(config_path, archive_path):
    """The key is the point 0, for which pyrage raises a BaseException."""
    with pytest.raises(BackupError, match="all-zero"):
        create_encrypted_backup(
            config_path, archive_path.with_name("b.age"), [f"age1{'q' * 52}5cu47z"], print
        )
    assert list(archive_path.parent.iterdir()) == [archive_path]


@pytest.mark.parametrize(
    ("name", "entry_type"),
    [
        *((name, tarfile.REGTYPE) for name in ("../a", "/a", "logs/../../a", "logs/..", "a")),
        *(("logs/a", kind) for kind in (tarfile.SYMTYPE, tarfile.LNKTYPE, tarfile.FIFOTYPE)),
    ],
)
def test_entry_that_no_backup_has_is_refused(tmp_path, identity, name, entry_type):
    entry, content = tarfile.TarInfo(name), io.BytesIO()
    entry.type, entry.linkname = entry_type, "../../key.txt"
    with tarfile.open(fileobj=content, mode="w") as archive:
        archive.addfile(entry)
    (tmp_path / "a.age").write_bytes(pyrage.encrypt(content.getvalue(), [identity.to_public()]))
    with pytest.raises(BackupError, match="is no file of a backup"):
        decrypt_backup(tmp_path / "a.age", tmp_path / "key.txt", tmp_path / "plain")


@pytest.mark.parametrize("missing_bytes", [1_000, 10_000])
def test_failed_last_write_fails_the_backup(config_path, archive_path, identity, missing_bytes):
    limit, path = archive_path.stat().st_size - missing_bytes, archive_path.with_name("b.age")
    result = subprocess.run(
        [*MESHWELL, "backup", path, "--encrypt-to", str(identity.to_public())],
        cwd=config_path.parent,
        capture_output=True,
        text=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit, limit)),
    )
    assert (result.returncode, "File too large" in result.stderr) == (1, True), result.stderr
    assert list(path.parent.iterdir()) == [archive_path]


@pytest.mark.parametrize("is_first_file", [True, False])
@pytest.mark.parametrize("is_second_file", [True, False])
def test_output_never_replaces_one_that_appeared_meanwhile(tmp_path, is_first_file, is_second_file):
    def get_content_path(path, is_file):
        (content_path := path if is_file else path / "content").parent.mkdir(exist_ok=True)
        return content_path

    path = tmp_path / "backup"
    with pytest.raises(BackupError, match="already exists"), stage_output(path) as second_path:
        get_content_path(second_path, is_second_file).write_text("second")
        with stage_output(path) as first_path:
            get_content_path(first_path, is_first_file).write_text("first")
    assert get_content_path(path, is_first_file).read_text() == "first"
    assert list(tmp_path.iterdir()) == [path]

"""A backup as one file: a tar archive in the age format, which `age --decrypt` also reads."""

import os
import re
import shutil
import tarfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

import pyrage

from meshwell.config import load_member_config
from meshwell.config.files import SECRET_MODE, read_file
from meshwell.operations.backup import (
    LOG_DIRECTORY_NAME,
    MANIFEST_FILE_NAME,
    MEMBER_DIRECTORY_NAME,
    BackupError,
    BackupManifest,
    create_backup,
    stage_output,
    verify_backup,
)
from meshwell.operations.data_checks import FILE_SYSTEM
from meshwell.paths import is_directory
from meshwell.storage.staging import RESTORE_PREFIX, create_staging_directory

ENTRY_NAME_PATTERN = re.compile(
    rf"{MANIFEST_FILE_NAME}|({LOG_DIRECTORY_NAME}|{MEMBER_DIRECTORY_NAME})/(?!\.\.?$)[^/]+"
)


def create_encrypted_backup(
    config_path: Path,
    archive_path: Path,
    public_keys: Sequence[str],
    on_warning: Callable[[str], object],
) -> BackupManifest:
    """The plain copy is staged in the data directory, so the archive's volume never holds it."""
    try:
        recipients = [pyrage.x25519.Recipient.from_str(key) for key in public_keys]
    except pyrage.RecipientError:
        raise BackupError("--encrypt-to: expected a public key (age1...) of `age-keygen`") from None
    data_directory = load_member_config(config_path).data_directory
    if not is_directory(data_directory):
        raise BackupError(f"{data_directory} contains no logs: the learner has never run")
    with (
        stage_output(archive_path) as staged_path,
        create_staging_directory(data_directory, RESTORE_PREFIX) as temporary_directory,
        staged_path.open("xb") as file,
    ):
        manifest = create_backup(config_path, directory := temporary_directory / "b", on_warning)

        def write_archive(pipe: BinaryIO) -> None:
            with tarfile.open(fileobj=pipe, mode="w|") as archive:
                for path in (directory / MANIFEST_FILE_NAME, *sorted(directory.glob("*/*"))):
                    archive.add(path, str(path.relative_to(directory)))

        def write_ciphertext(pipe: BinaryIO) -> None:
            _connect_pipe(write_archive, lambda source: pyrage.encrypt_io(source, pipe, recipients))

        # pyrage ignores the failure of its last write, so it does not get the file itself.
        _connect_pipe(write_ciphertext, lambda source: shutil.copyfileobj(source, file))
        file.flush()
        os.fsync(file.fileno())
    return manifest


def decrypt_backup(archive_path: Path, identity_path: Path, backup_directory: Path) -> None:
    """Create `backup_directory` atomically, once the whole archive has been authenticated."""
    keys = re.findall(r"AGE-SECRET-KEY-1\w+", read_file(identity_path).decode(errors="replace"))
    if not keys:
        raise BackupError(f"{identity_path}: expected a private key of `age-keygen`")
    with stage_output(backup_directory) as directory, archive_path.open("rb") as file:
        subdirectories = [directory / LOG_DIRECTORY_NAME, directory / MEMBER_DIRECTORY_NAME]
        for path in (directory, *subdirectories):
            FILE_SYSTEM.create_directory(path)
        try:
            identities = list(map(pyrage.x25519.Identity.from_str, keys))
            _connect_pipe(
                lambda pipe: pyrage.decrypt_io(file, pipe, identities),
                lambda pipe: _extract_files(pipe, directory),
            )
        except (pyrage.IdentityError, pyrage.DecryptError, tarfile.TarError, OSError) as error:
            raise BackupError(
                f"cannot decrypt {archive_path} with {identity_path} into {backup_directory}: "
                f"{error}"
            ) from None
        for path in (directory, *subdirectories):
            FILE_SYSTEM.sync_directory(path)
        verify_backup(directory)


def _extract_files(source: BinaryIO, directory: Path) -> None:
    """Anyone who has the public key can create an archive, so no name or link is trusted."""
    with tarfile.open(fileobj=source, mode="r|") as archive:
        for entry in archive:
            content = archive.extractfile(entry) if entry.isreg() else None
            if content is None or not ENTRY_NAME_PATTERN.fullmatch(entry.name):
                raise tarfile.TarError(f"{entry.name!r} is no file of a backup")
            with (directory / entry.name).open("xb") as file:
                os.fchmod(file.fileno(), SECRET_MODE)
                shutil.copyfileobj(content, file)
                file.flush()
                os.fsync(file.fileno())
    source.read()  # The padding has the last authentication tag.


def _connect_pipe(
    write_data: Callable[[BinaryIO], object], read_data: Callable[[BinaryIO], object]
) -> None:
    """Run the two functions at once, and raise the error of the one that failed first."""
    read_descriptor, write_descriptor = os.pipe()
    errors: list[Exception] = []

    def run_writer() -> None:
        with open(write_descriptor, "wb") as pipe:
            try:
                write_data(pipe)
                pipe.flush()
            except BaseException as error:  # A panic of pyrage is no `Exception`.
                errors.append(error if isinstance(error, Exception) else BackupError(str(error)))

    with ThreadPoolExecutor(1) as pool, open(read_descriptor, "rb") as pipe:
        pool.submit(run_writer)
        try:
            read_data(pipe)
        except Exception as error:
            errors.append(error)
    if errors:
        raise errors[0]

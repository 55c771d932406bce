"""Runs `meshwell ingest` and `meshwell data` as a user does, against a real learner."""

import io
import re
import subprocess
import sys
import zlib

import pyarrow
import pyarrow.parquet
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.importer import ReadOptions, read_file
from tests.features.samples import SPEC, generate_rows

ROW_COUNT = 6_000


def read_batch(path, **options):
    return read_file(path, SPEC, ReadOptions(**options)).batch


def format_parquet(rows, types=None, **options):
    columns = {name: pyarrow.array([row[name] for row in rows]) for name in rows[0]}
    for name, column_type in (types or {}).items():
        columns[name] = columns[name].cast(column_type, safe=False)
    output = io.BytesIO()
    pyarrow.parquet.write_table(pyarrow.table(columns), output, **options)
    return output.getvalue()


def run_command(*arguments):
    return CliRunner().invoke(root_command, list(map(str, arguments)), catch_exceptions=False)


def run_process(*arguments, **options):
    command = [sys.executable, "-m", "meshwell", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, errors="replace", **options)


class IngestDriver:
    """One input file, and the rows that the learner has accepted since the test began.

    The rows depend on the test's name only, so tests can share a learner in any order.
    """

    def __init__(self, member, directory, test_name):
        self.member = member
        self.path = directory / "rows.csv"
        self.rejects_path = directory / "rejects.csv"
        self.seed = zlib.crc32(test_name.encode()) % 10**8
        self.rows = generate_rows(ROW_COUNT, self.seed)
        self.output_lines = []
        self._first_count = 0
        self._first_count = self.count_transactions()

    def get_status(self):
        with self.member.create_client() as client:
            return client.get_status()

    def count_transactions(self):
        return self.get_status()["transaction_count"] - self._first_count

    def run_command(self, *arguments):
        return run_command(*arguments, "--config", self.member.config)

    def run_process(self, *arguments, text=None):
        return run_process(*arguments, "--config", self.member.config, input=text)

    def ingest_text(self, text, *options):
        """Return the counts of ingested, skipped and rejected rows."""
        self.path.write_bytes(text.encode() if isinstance(text, str) else text)
        self.output_lines = self.run_command("ingest", self.path, *options).output.splitlines()
        return tuple(map(int, re.findall(r"\d+", self.output_lines[0])))

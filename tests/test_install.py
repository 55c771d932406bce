"""The package works from a wheel and from a git URL, in a clean environment."""

import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement

REPOSITORY = Path(__file__).parent.parent
BUILD_FILE_NAMES = (
    "pyproject.toml",
    "setup.py",
    "MANIFEST.in",
    "README.md",
    "LICENSE",
    ".gitignore",
)


def run_command(*arguments, cwd):
    environment = {key: value for key, value in os.environ.items() if key != "PYTHONPATH"}
    result = subprocess.run(arguments, cwd=cwd, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture
def source_directory(tmp_path):
    """A repository with the working tree's sources and none of its build products."""
    directory = tmp_path / "source"
    ignore = shutil.ignore_patterns("*.so", "__pycache__", "*.egg-info")
    shutil.copytree(REPOSITORY / "src", directory / "src", ignore=ignore)
    for name in BUILD_FILE_NAMES:
        shutil.copy(REPOSITORY / name, directory)
    settings = (
        "-c",
        "user.name=test",
        "-c",
        "user.email=test@example.com",
        "-c",
        "commit.gpgsign=0",
    )
    for arguments in (("init",), ("add", "."), (*settings, "commit", "--message", "Add sources")):
        run_command("git", *arguments, cwd=directory)
    return directory


@pytest.mark.parametrize("origin", ["wheel", "git"])
def test_demo_runs_after_a_clean_install(tmp_path, source_directory, origin):
    run_command(sys.executable, "-m", "venv", "environment", cwd=tmp_path)
    pip, meshwell = (tmp_path / "environment/bin" / name for name in ("pip", "meshwell"))
    requirement = f"git+{source_directory.as_uri()}"
    if origin == "wheel":
        run_command(pip, "wheel", "--no-deps", source_directory, cwd=tmp_path)
        (requirement,) = tmp_path.glob("meshwell-*.whl")
    run_command(pip, "install", "--no-compile", requirement, cwd=tmp_path)
    shutil.rmtree(source_directory)

    # The list of commands imports each of them, so it fails on an undeclared dependency.
    assert "alliance" in run_command(meshwell, "--help", cwd=tmp_path)
    run_command(meshwell, "demo", "--members", "4", "--duration", "10", cwd=tmp_path)
    assert "image/svg+xml" in (tmp_path / "meshwell-demo.html").read_text()


def test_lock_file_pins_every_dependency_with_hashes():
    text = (REPOSITORY / "requirements.lock").read_text()
    versions = dict(re.findall(r"(?m)^([\w-]+)==(\S+) \\\n +--hash=sha256:", text))
    project = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"]
    for requirement in map(Requirement, project["dependencies"]):
        assert versions[requirement.name] in requirement.specifier

import ast
from pathlib import Path

import pytest

import meshwell
from meshwell.paths import is_directory, is_present, is_regular_file

ERROR_HIDING_NAMES = {"exists", "lexists", "is_file", "isfile", "is_dir", "isdir", "is_symlink"}
PREDICATES = [is_present, is_regular_file, is_directory]


def test_package_uses_no_path_test_that_hides_errors():
    uses = [
        f"{path}:{node.lineno}"
        for path in Path(meshwell.__file__).parent.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_bytes()))
        if isinstance(node, ast.Attribute) and node.attr in ERROR_HIDING_NAMES
    ]
    assert uses == [], "use meshwell.paths"


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("file", [True, True, False]),
        (".", [True, False, True]),
        ("absent", [False, False, False]),
        ("file/child", [False, False, False]),
        ("dangling", [True, False, False]),
    ],
)
def test_each_kind_of_path(tmp_path, name, expected):
    (tmp_path / "file").touch()
    (tmp_path / "dangling").symlink_to("absent")
    assert [predicate(tmp_path / name) for predicate in PREDICATES] == expected


@pytest.mark.parametrize("predicate", PREDICATES)
def test_other_error_is_raised(tmp_path, predicate):
    (tmp_path / "loop").symlink_to("loop")
    with pytest.raises(OSError, match="symbolic links"):
        predicate(tmp_path / "loop/file")

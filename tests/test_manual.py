"""Checks the manual's statements about the repository itself."""

import re
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parent.parent
PACKAGE = REPOSITORY / "src" / "meshwell"
PAGES = [
    REPOSITORY / "README.md",
    REPOSITORY / "CHANGELOG.md",
    *sorted(REPOSITORY.glob("docs/*/*.md")),
]
MAX_LINE_COUNT_ERROR = 50


def read_reading_order():
    """Return the files of the auditors' reading order, and the line count that it states."""
    page = (REPOSITORY / "docs/concepts/architecture.md").read_text()
    section = page.partition("## Reading order for auditors")[2].partition("\n## ")[0]
    paths = [PACKAGE / name for name in re.findall(r"`(\w+/\w+\.(?:py|c))`", section)]
    return paths, int(re.search(r"about ([\d,]+) lines", section)[1].replace(",", ""))


def test_reading_order_states_its_line_count():
    paths, stated_line_count = read_reading_order()
    assert len(set(paths)) == len(paths)
    line_count = sum(len(path.read_text().splitlines()) for path in paths)
    assert line_count == pytest.approx(stated_line_count, abs=MAX_LINE_COUNT_ERROR)


def test_reading_order_has_every_privacy_module_that_decides_anything():
    omitted_paths = set(PACKAGE.glob("privacy/*.py")) - set(read_reading_order()[0])
    assert {path.name for path in omitted_paths} == {"__init__.py", "row_counts.py"}


def list_anchors(path):
    headings = re.findall(r"(?m)^#+ (.*)", path.read_text())
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_links_name_existing_headings(page):
    for name, anchor in re.findall(r"\]\(([\w./-]*)#([^)]+)\)", page.read_text()):
        assert anchor in list_anchors(page.parent / name if name else page)


def test_journal_index_names_existing_files():
    names = re.findall(r"\]\(([\w.-]+)\)", (REPOSITORY / "journal" / "README.md").read_text())
    assert names
    assert [name for name in names if not (REPOSITORY / "journal" / name).exists()] == []


def test_every_experiment_names_a_commit():
    directory = REPOSITORY / "experiments"
    rows = re.findall(
        r"(?m)^\| `([\w-]+)` \|.*`[0-9a-f]{7}`", (directory / "README.md").read_text()
    )
    sources = [path for path in directory.glob("*/*") if path.name != "__pycache__"]
    assert set(rows) == {path.parent.name for path in sources}

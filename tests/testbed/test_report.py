import base64
import re
from xml.etree import ElementTree

import pytest

from meshwell.errors import MeshwellError
from meshwell_testbed.bench.verdict import describe_verdict
from meshwell_testbed.checker import Violation
from meshwell_testbed.report import Plot, Report, Table, write_report

TEXT = '<img src="x"> & $\\undefined$'


def test_report_is_self_contained_and_keeps_text_as_text(tmp_path):
    plot = Plot(TEXT, TEXT, TEXT, {TEXT: ([1, 2], [3, 4])}, {TEXT: 1.5}, is_x_logarithmic=True)
    report = Report(
        TEXT + "\udcff", {TEXT: TEXT, "rows": 12_345}, [plot], [TEXT], [Table([TEXT], [])]
    )
    write_report(tmp_path / "report.html", report)
    page = (tmp_path / "report.html").read_text()
    assert "<td>12,345</td>" in page
    assert page.count("<img") == 1
    (source,) = re.findall(r'(?:src|href)="([^"]*)"', page)
    image = ElementTree.fromstring(
        base64.b64decode(source.removeprefix("data:image/svg+xml;base64,"))
    )
    assert image.tag == "{http://www.w3.org/2000/svg}svg"


def test_unwritable_path_is_named(tmp_path):
    with pytest.raises(MeshwellError, match=r"missing/report\.html: No such file"):
        write_report(tmp_path / "missing/report.html", Report("title", {}))


def test_bench_verdict_names_the_violated_promises():
    figures = {"missing_member_count": 2, "gain_share_p1": None, "faults": "random"}
    verdict = describe_verdict(figures, [Violation("P4", 7, 1, "lost"), Violation("P4", 8, 2, "")])
    assert verdict.startswith("Failed: the record shows violations of P4 (2). 2 members")
